"""The history of a run, the promise checker, the metrics and the report."""
