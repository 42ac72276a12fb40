"""Runs many independent simulations, in local processes or on a Dask cluster, and resumes."""
