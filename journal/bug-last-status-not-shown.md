# A stopped radio's last status was never shown

**Found by** an independent tester (a model) of the clients, in 1 of 119 trials on `crew`.

**Symptom.** A radio set its status, got the acknowledgement and stopped. A reader reported it gone without ever
showing that status.

**Cause.** A shutdown notice names the last status, and a reader that lacks it waits for it. In that time:

1. Relays sent the notice three times as often as the status, so a reader could get the one without the other.
2. The reader asked once. The request lapsed with any other entry of the same 16 owners, and only a further row of
   the owner would have renewed it.

**Fix.** A relay puts the text cells of the last 120 s before a notice into the notice's frame, if they fit. A waiting
reader asks for that owner's entries in every lap. The table counts gone reports without the last status, at all
readers, in 300 simulated stops on `crew` with six radios restarting at a time.

| Fix | Reports | Without the status |
|---|---|---|
| None | 7,846 | 42 |
| Renewed requests | 7,845 | 21 |
| **Also the status beside the notice** | 7,874 | 2 |

**Wrong guess:** that requests would do. Nearly all of these readers had just booted, so their few extra frames went to
mail first, and over half of those were lost.

**Cost.** A status that is set just before a stop is sent about six times, not twice.

**A status that arrives after the report** was dropped, because a gone owner's cells are unreadable. The reader now passes such
cells to its subscribers, and so to the gateways' last known values. The owner stays gone. Waiting longer was rejected: it would
show a stopped radio as alive.

**A status without proof.** A reader that booted after the stop cannot show it as the owner's status. Its disk may be a restored
one, and it may have shown a later session's status on the lost one. Nothing that it hears excludes that. The same holds wherever
the proof died with the owner, and each rule for one such case had left the next one hidden.

So the reader now says what it has. Once an owner is overdue or gone, its newest held cells are in `unverified_cells`, unless their
values are readable or were so at the gone report. That needs no proof, and has no claim of order or age. The gone record stores
those values, so that a restart does not bring them back. Passing them as late cells was rejected: the page would replace a later
value with them.

**Meshtastic clients** got none of these values, since the gateway ignored `unverified_cells`. It now sends a `[cellmesh]` text
that calls them unverified, with a packet ID from their versions. A position packet was rejected, because clients show it as the
current position; so was a suffix of the long name, which would no longer be the display name. The cost: a node that boots out
of everyone's range sends its clients one notice for each radio that it then reports gone. The tests are in
tests/gateways/test_meshtastic_unverified_cells.py.

**Open.** Such a status is listed, not shown:
`test_reader_that_boots_after_the_stop_shows_the_last_status`.

**Search.** tests/protocol/test_last_cells_search.py applies random restarts, partitions, wipes and restores before and after an
owner's death. Each reader must end with the last status and position that any disk has, shown or unverified.
On `beee6b0`, 26 of its first 40 seeds fail. [One case](bug-wiped-owner-last-position.md) is open.

**Tests.** That search, tests/protocol/test_last_status.py and tests/gateways/test_unverified_cells.py.

**No longer an open bug.** It is one of the [undecidable cases](../docs/guarantees.md#undecidable-cases), and has a defined behaviour.
The test is `test_reader_that_boots_after_the_stop_has_the_last_status_only_as_last_known` in tests/protocol/test_last_status.py.
