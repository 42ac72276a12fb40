# Roster changes that merge

## The problem

A signed cell replaced the held one by its stamp. That lost whatever its signer had not known, in four ways:

- A rename through a restored node put the radio back on its provisioned channels.
- Two groups that each revoked one radio kept different keys for good, if one group's revocation in force had lost its cell.
- Of two concurrent revocations only one gave the key, so the other radio could derive it.
- A second revocation of a radio removed the first one's key until its own switch.

## Options

None was measured; each was rejected on paper.

| Option | Outcome |
|---|---|
| A node signs only once it has caught up | A node cannot tell an old disk from a current one, so each boot would wait. A timer proves nothing: one recorded case came 395 s after a wipe. A matching digest proves nothing if the neighbour was restored too. A cut-off node could not revoke. |
| `administrator.json` holds the roster, and the client passes it on | Exact for the commands, but not for scenario events, raw requests or a second copy of the file. |
| A revocation that loses its cell moves to the next address | Needs no new format, but the signature does not cover the new address, and it does nothing for entries. |
| A secret for each revoked radio, and a key from all of them | Whoever has any two revoked radios has the key. |
| **A cell holds each version that no other subsumes** | The merge depends only on the set of versions, so nothing depends on what the signer knew. |

An entry now states when its name and its channels were set. A version that set both, as any of 0.5.0 counts, omits that, so stored
cells and their signatures stay valid without a conversion. The next change by a node that has the merged cell makes it one version again.

The key joins the secrets of a greedy cover of the revocations in force, the longest first. One that the cover omits is omitted from
any larger set too, so two groups agree once they have exchanged their covers. Nodes cannot make a better key themselves, because that needs the
administrator's. So two radios of different revocations can still derive it together, and `roster show` keeps its warning.

## What a merge cannot decide

- **One name for two radios.** `administrator.json` records each name that it has given.
- **One address for two radios.** The launcher skips the addresses that the node's roster has. After a restore to a new directory, it waits
  until the node has been in contact for a catch-up time. That is a timer, and an addition that only an absent node holds defeats it.

## Cost

An entry grows by 2 bits, and by up to about 8 bytes if it sets one field. A cell with two versions has twice the size until the next change.

## Tests

`tests/protocol/test_signed_cells.py` merges random histories in random orders. `tests/field_faults/test_roster.py` has the four cases.
