"""The offline HTML report of a run, for a coordinator."""
