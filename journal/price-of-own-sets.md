# The price of each relay's own liveness sets

**Question.** [Each relay's own sets](bug-false-gone-on-hills.md) ended the false gone reports on hills, and made `churn`'s positions a third staler. Does a quarter of their gain keep
the first and undo the second? False reports are too rare for single runs, and 48 whole ones take a core for 12 hours, so they ran on a cluster.
