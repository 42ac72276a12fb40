"""The offline HTML report of a run, for a coordinator.

Its figures come from summary.json and details/. Those of an earlier release are recomputed from
the history, or without it shown as that release judged them.

Its first sentence says that the valley "does not work" if a promise is broken or under 99% of the
intended deliveries were made, and "cannot say" without a message after the warm-up. It says
"works, but" if a delivery is missing, over 1% took more than 60 s, a node was cut off, or a promise
is missed.
"""
