"""The checks of the promises. Each adds what it finds to a `ViolationLog`.

Three kinds of finding fail no run, because no node can avoid them.

`shown_through_carrier`. Radio A leaves the main group at 0, radio B leaves it at 400 s, and A
returns at 500 s. At 930 s the pair has been partitioned for 15.5 minutes, yet A rightly holds
evidence of B that is 9 minutes old. This applies while a node that changed partitions could have
brought evidence younger than 15.5 minutes. From then on, here at 1,330 s, it is `late_gone`.

`late_after_disk_loss`. A sender loses a message with its disk, and a later message overtakes it.
The earlier one must be marked late, and one of these must hold:

- The inbox has a reset notice before every later message, given after the sender started from a
  disk without the earlier one. It names such a session, or one of the lost disk with a message
  that is no older than the inbox's newest.
- No notice was due: at each later send, the sender had no trace of the message and had adopted no
  cell of a lost disk, and the reader's disk knew no session or message that the sender had lost.
  Later messages that follow such a notice do not count here.

`unordered_after_disk_loss`. The earlier of two writes wins. The owner must have made the later one
without having heard of the earlier: its disk never held that write, nor an epoch raised above it.
The owner must not store the earlier write again in the boot that made the later. Then:

- Between an active emergency and a cleared one: Only the active one may win.
- With both wall clocks set, to 2020 or later: The earlier write may win if its wall-clock time is
  the later one, or under 1 s earlier. That is the reading at the boot plus the time since.
- Otherwise: It may win if the owner's present disk held it, and never held the later write.

The earlier write also wins where both ends have lost the later one with their disks: the owner
before it stored the earlier again, and the reader before it showed the result. A reader's restart
with its disk excuses nothing.

An overtaken message that wins by its wall-clock time needs no late mark if the inbox has a reset
notice.
"""
