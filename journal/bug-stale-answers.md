# Relays sent answers that nobody needed, ahead of those that were

**Found by** tracing [the audit's load](backlogs-in-small-meshes.md), and by the fault search (seed 3087 with `--fire-day --season`, where a request waited 1,100 s).

| Cause | Fix |
|---|---|
| Every relay in range queued a requested ring, and sent it although the requester had it from a hidden one. That was 7 to 16% of the turns' bits | On a single path, an answer is dropped once its requesters ask only for higher numbers, or are heard with it |
| A relay forwarded a request whole, even in the turn that answered it. The requester then offered those messages back | It omits the numbers that it holds, unless the sender has lost a disk |
| One answer waited behind another sender's 128 | On a single path, an owner with over 8 waiting records goes last |
| A call went first until it had ten exposures. After three, one send in twenty was new to a receiver | In a small mesh it then waits like any repeat |

**Cost.** During a backlog, a reader that has missed three sends of a call gets the fourth later. Requests for single records can delay a ring.

**Tests.** `tests/protocol/test_small_mesh_backlog.py` has one for each row.
