"""A mesh in wall-clock time.

The launcher routes between one channel process and the agents. Each agent is the parent of a set
of node processes on one machine. Each node process serves the node API on its own socket.

After a resume, a node that the scenario has stopped, and will start, wipe or restore, stays stopped
unless `cellmesh start` has booted it since. No message or event is played twice. A message or
status that its node had not stored is written after the resume. A `wipe`, `snapshot` or `restore`
that was not confirmed is logged, and is not repeated.

If the first launch ended before it was up, its whole command must be repeated.

Files of a data directory, besides those of docs/live-mesh.md:

- `scenario/`, `mesh-time`: A copy of the scenario, and how far it has played.
- `pending-items.json`: The scenario's writes and disk events that are played but not confirmed.
- `early-starts.json`: The nodes that `cellmesh start` booted before the scenario did.
- `wall-clock-lead`: Seconds by which `--speed` has put the nodes' wall clock ahead, so that a
  restart does not set it back.
- `nodes/ADDRESS/`: The node's database, its log, their `commit-count`, a second copy of the data
  in `recovery-log`, and in `identity.json` whose they are. They belong together.
- `nodes/ADDRESS.cell-mirror`: The node's own newest cells, and which of them a client has set,
  which a restored database takes at its boot. Until then, a backup includes it.
- `nodes/ADDRESS.inbox-checkpoint`: The newest cursor and keyed message that the node has shown, by
  which it notices a restore.
- `nodes/ADDRESS.inbox-watermark`: Only in an upgraded mesh: the node's `inbox_id` and cursors
  under the earlier release.

A restored node keeps its later cells from `ADDRESS.cell-mirror`. A scenario's `restore` event
stands for the whole disk, and so deletes that file.

A directory that was replaced by other means, such as `cp -a` or a filesystem rollback, boots too,
and a torn copy is rebuilt or set aside. `ADDRESS.inbox-checkpoint` tells the node whether to
change its `inbox_id`. A node refuses the directory of another node or mesh. One that 0.1.0 or
0.2.0 wrote names neither, so it needs a direct message or a walk-in under this mesh's keys, or the
`inbox_id` in `ADDRESS.inbox-watermark`.

A node that wakes from a freeze drops frames that are over 1 s old. One whose database is open in
another program waits 5 s, and then does not boot. A restarted agent's nodes get the scenario's
messages and statuses that they missed. If nothing reads the log, each process keeps its newest
10,000 lines and runs on.

A machine that reconnects gives its nodes the state that the scenario has reached. It writes the
messages and statuses that were due before it was listed as unreachable, unless a client has set a
later status.

When the launcher is stopped, it waits up to 3 s for each `cellmesh host` to connect and confirm
that it stops too. It logs each share that has not. A host that is out of reach keeps running.

A host whose share another machine has taken exits when it reconnects.
"""
