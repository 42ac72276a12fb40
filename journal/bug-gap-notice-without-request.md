# A reader gave up a message that its holder was never asked for

**Found by** the fault search (seeds 4040410, 4020646 and 9000414).

**Symptom.** A gap notice, although a connected node held the message. It followed minutes later, marked late.

**Cause.** A reader's request is a digest, and ends at the first relay that has the same one. A holder further away had to
notice the difference in the relays' periodic digests. In 4040410 the holder, three hops away and short of airtime, first sent
the message 550 s after the heal. In 4020646 a weak holder was uploading fragments, which the reader could not hear.

**Fix.** A reader whose relay has matched publishes a `MessageRequest` after a quarter to a half of the gap timeout, and again
while the timeout runs. Relays spread it like any entry. A holder supersedes it with an answer, which extends the reader's wait
by 5 minutes, and sends the messages. A request of another reader for the same message suppresses the own.

**Rejected.**

- Requests without a relay's match. In 48 runs of failing seeds, 13 had a gap notice, against 9 with the match and 16 without requests.
- Requests while earlier messages of the session are still arriving: they took room from the backlog that they asked for.

**Cost.** A new wire item of 12 to 30 bytes, which every relay sends at least once. About one `tiny` seed in eight has any.
Where radios have spent their airtime, requests slow a backlog. Three runs of an overloaded chain of six radios lacked 1,520 deliveries after
1,300 s of quiet, against 1,307 without requests and 1,582 in the previous release. At two fifths of that load, none was missing after 600 s.

**Tests.** tests/protocol/test_message_requests.py.
