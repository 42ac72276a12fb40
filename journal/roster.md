# Roster changes and the network key

## The problem

A radio that arrived in mid-season was refused with "choose another --data-directory", a crew assignment was fixed for
good, and a stolen radio could read and forge everything until the mesh was provisioned again. A new key must also reach
a radio that returns a day later, has missed several revocations, or has an empty disk.

## The airtime of a new key for 640 radios

On `millbrook` a turn has 132 bytes and takes 1.15 s. About 105 of them can hold a fragment, and there are 40 repeaters.
A wrapped key has 16 bytes, and the signature and header of the record have 74. Key counts are means over 200 random sets.

| Scheme | Keys for 1, 2, 5, 10 and 32 revoked radios | Bytes for one | One pass of all 40 repeaters | A radio that missed some |
|---|---|---|---|---|
| One copy for each radio | 639, ..., 608 | 10,298 | 99 turns each: 76 minutes of transmissions | Needs the newest |
| Logical key hierarchy | About 19 for each revocation | 378 | 4 turns each: 184 s | Needs every record since; a wiped one needs all |
| Complete subtree | 10, 17, 33, 54, 117 | 234 | 3 turns each: 138 s | Needs the newest |
| **Subset difference** | 1, 2.6, 6.6, 13, 38 | **90** | 1 turn each: 46 s | Needs the newest |

The first three sizes are computed; the last is the encoded record, which has 118, 186, 288 and 729 bytes for the larger sets.
The plan was a key tree with log n keys. A wiped radio keeps only its provisioning, so the receivers must be stateless, and
among stateless schemes subset difference costs 40 more lines than the complete subtree. Each radio gets 55 labels, 880 bytes.
The labels of unused addresses exist too, so an added radio needs no change of the tree.

## One cell, or one for each radio

A whole roster has over 20 kB, and a list of all changes grows with the season. So each radio has an entry, of 78 bytes for a
rename and 111 for an addition, of which 64 are the signature. A revocation has another kind, so that no later entry can undo it.
Cells gave push, repair, storage and acknowledgements without a new mechanism.

The node signs, and is given the key for that one call. A client that signed would need the mesh clock, since a stamp in
the future is in no summary, and the node's list of revoked radios. The key is a hash of all first provisioned keys, which gave
every existing data directory one without a conversion.

## When the key changes

| Option | Outcome |
|---|---|
| At once, at each node | Rejected on paper: the record could not travel by push and repair, and the mesh would be split while it spreads. |
| A key from the secrets of all revocations | Rejected on paper: concurrent revocations would be safe, but a returning radio would need all of them. |
| **At a time in the record** | The record spreads under the old key, and all nodes switch in one slot. The radio's own address is refused at once. |

The delay is the catch-up time, at most 300 s. The slowest node of `millbrook` had the revocation after 29, 42 and 76 s in three runs,
so that is four times the worst. It is also the time for which a thief can still forge other members' records.

## Radios that missed it

A neighbour that hears a frame under another key announces the revocation under a key that all radios have. Periodic
announcements would have cost airtime for ever. The first version waited for the returning radio's own frames. That was slow: a node that
hears frames which it cannot open listens for four laps, and then rarely sends. It also took its wall clock, which may be wrong.
Now a booting node reads the clock in those frames' headers, only to time an empty request.

`python benchmarks/roster_spread.py SCENARIO SEED`; 5% of the radios are off during a rename and a revocation, and half of those are wiped.

| Run | Rename: p50, max | Revocation: p50, max | Key after the return, without requests: p50, max | With requests |
|---|---|---|---|---|
| `crew`, seed 1 | 9, 15 s | 8, 13 s | 83, 83 s | 13, 13 s |
| `crew`, seed 2 | 9, 14 s | 11, 12 s | 211, 211 s | 13, 13 s |
| `crew`, seed 3 | 10, 15 s | 8, 24 s | 161, 269 s | 39, 39 s |
| `millbrook`, seed 1 | 26, 52 s | 29, 76 s | 219, 472 s | 53, 331 s |
| `millbrook`, seed 2 | 26, 127 s | 14, 42 s | 233, 249 s | Not run |

The transport changed between the two `millbrook` columns too. No run had a wrong answer.

## Different rosters

- **Skipped messages.** A message does not link to one that shares no reader with it, by the sender's roster. With an older
  roster, a direct message skipped an order to the recipient's new channel, which was then lost without a notice. Linking
  all would have changed every scenario's frames. So a reader with a new channel waits for the skipped headers, and a sender
  skips nothing for a radio with an entry, whose own roster may be the older one.
- **The start of a membership.** Stamps could decide which messages a new member gets, but a lagging clock would then hide one.
  The member gets all that the mesh holds, as a walk-in does, and those that had passed are marked late.
- **Names.** If a name moved to another radio, an older roster would misdirect its messages. So an entry lists all its names, and the
  provisioned name stays the identifier in the API.
- **Meshtastic.** A connected client addresses channels by index, so the gateway keeps the list of its handshake.
- **The grid** and the channel codes follow the provisioned roster alone. An added radio has a walk-in's slot, and a new channel a hashed code.

The checker takes a radio's channels from its own history, and requires each to be one that the administrator signed. A revoked
node counts as connected to none. A delivery that is outstanding when its reader leaves the channel, or its sender is revoked, is not required.

## Under faults

| Test | Result |
|---|---|
| `cellmesh soak --roster`, 300 tiny seeds | No wrong answer. 13 did not converge in time. |
| `cellmesh soak --roster --fire-day --seed 1001`, 200 tiny and small seeds | No wrong answer. 18 did not converge in time, against 20 without `--roster`. |
| `cellmesh soak --roster --seed 2001`, 15 medium seeds | No wrong answer. 11 did not converge in time, against 8 without `--roster`. |
| `python -m audit.roster crew` | No wrong answer, and nothing missing 182 s after the last fault |
| `python -m audit.roster millbrook --speed 1.5` | No wrong answer. All 639 nodes had every change, but a wiped radio still lacked 2 direct messages after 1,254 s. In virtual time, 1 of 12 wiped radios did so without a roster change. |
| The same with `--seed 2`, on a later transport | No wrong answer, and nothing missing after 287 s |

Seed 1023 of the second search found a stall. Two groups had different keys, and each group's announcement suppressed the
other's, although only one had the newer key. Now only the same revocation suppresses one.

## Open

Later entries replace some of this: [merged changes](merged-roster-changes.md) and [announcements](key-announcements.md).

- Groups with different keys cannot agree on turns, so their announcements can collide for minutes. Seed 1023 still converges 278 s into its final quiet.
- Two nodes that revoke the same radio without knowing of each other replace its cell. Until the later one's time, the earlier key is in force again.
- A radio without the revocation believes a thief, and may later carry forged records into the mesh. Only a signature on each record would stop that.
- A revoked radio keeps its address and its slot.
