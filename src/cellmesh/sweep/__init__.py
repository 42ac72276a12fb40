"""Runs many independent simulations, in local processes or on a Dask cluster, and resumes.

- A worker joins: It gets runs at once. Without any worker, the command waits.
- A worker is lost: Its runs start again on another. A silent one is given up after a minute.
- A run's process is killed, as for lack of memory: The run starts again. The fourth loss ends the
  command with status 3; lower `--jobs` or `--nthreads`.
- The scheduler is lost, or silent for a minute: The command ends with status 3.
- The command ends early, even by `kill -9`: Its runs stop. Repeat it to resume, with any `--jobs`
  or `--scheduler`.

Finished runs are kept in `~/.cache/cellmesh/sweeps` (or under `$XDG_CACHE_HOME`) until their sweep
ends, and for at least 30 days if it never does. A run is reused only for the same scenario
content, seed, options and versions. Runs of your own protocol are never reused. The directory may
be deleted at any time.
"""
