# Restarted repeaters drown each other

**Found** by the 640-node audit, and reproduced by its replay in virtual time. In the 300 s after a restart of all nodes, the repeaters sent 1,591 turns
instead of 380, and 872 in the next 300 s. They captured 6% of the window frames.

**Cause.** A repeater that knows all sites and hears few others takes itself to be in a canyon, and uses every fifth turn. The rule that keeps a new relay to one colour for four laps
came after that one, so it applied only to a first boot, when no sites are known. After a restart all 40 had the sites on their disks, reused their colours, collided, and so kept hearing few others.
A backlog made them borrow further turns.

**Fix.** In meshes with more than 8 colours, the first four laps have one colour, and a repeater borrows none. The replay then has 366 and 408 turns.

**Not fixed.** That run still has 934 false gone reports (1,252 before), all of two weak radios, and positions starve from the first backlog on, because messages take half of every turn.

**Test:** `tests/protocol/test_restarted_repeaters.py`.
