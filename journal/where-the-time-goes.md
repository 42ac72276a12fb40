# Where the time goes: the simulator

## Question for a 32-core machine

`cellmesh run millbrook` takes about 200 s on 640 processes. Is that the nodes' computing, the
channel process's serial work, the slowest node of each round, or the history and the checker?
The development machine is shared, so only an idle one with 32 cores can tell.
