# One executor for sweeps

## The problem

A plan needs dozens of runs of up to 12 minutes. `compare`, `capacity` and `sites` forked a process for each case, and `soak` had a
`ProcessPoolExecutor`. In both, one killed process or a Ctrl-C lost the whole sweep, and neither could use a second machine.

## Where a task runs

| Option | Result |
|---|---|
| In the Dask worker's thread | Not built. `soak` limits CPU time with a signal, which needs the main thread. The default `dask worker` has one process, so all runs would share a GIL, and a thread cannot be stopped. |
| A fork for each task | Not built for Dask: its workers have threads. |
| A subprocess for each slot, kept between tasks | Chosen. A thread of the command, or of a Dask worker, waits for it. Both backends therefore run the same code, and the start-up is paid once. |

A subprocess exits when its standard input closes, so it never outlives its owner. `PR_SET_PDEATHSIG` would follow the thread that started it.

Dask gives up a task after three worker deaths. A task in a subprocess does not kill its worker, so `KilledWorker` is retried without a limit,
and only deaths of the subprocess are counted.

## Resuming

| Option | Result |
|---|---|
| Results in the output directory | Rejected. The default directory is new for each command, and `soak` has none. |
| A permanent cache | Rejected. A repeated command would report an old wall time, and the cache would only grow. |
| The user's cache directory, emptied when the sweep ends | Chosen. Repeating the command resumes it. |

The key hashes the MessagePack form of the arguments. A pickle differs with object identity and cached properties, and `repr` omits the
elevation file's content. The version covers the source, the text model, Python, NumPy and Numba. The source digest lacked the text model before.
A user's protocol can import any module, so no digest proves it unchanged, and it is not resumed.
