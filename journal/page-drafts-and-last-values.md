# The page: one draft for each conversation, and last values from the node

## Drafts

**Problem.** A second round of misdirected orders. The form had one recipient, which five code paths rewrote: opening a
list, a new direct message, a send's response, a mistyped name, and a change of conversation. Each earlier fix added a path.

| Option | Result |
|---|---|
| More rules for when to clear the recipient | Rejected: that is how the five paths came about. |
| A read-only recipient in each conversation | Safe, but a first message to a radio needs a detour through the map. Not built. |
| Drafts stored by conversation, and a separate outbox | Chosen. Only the user's input writes to the form. |

Send moves the text to the outbox at once, so a response has nothing to clear. A refused message does not return to the
form by itself: seconds later, the user may have started the next text, and it would inherit the old recipient. The cost is
one click on Edit. Tabs now share drafts, so a draft that one tab has sent cannot be sent again from another.

## Last values

**Problem.** The page rebuilt a gone radio's values from the stream, so it lacked whatever arrived while the gateway was
off, and lost a fix time whenever the last position came with the gone report.

The node now lists `last_known`, and the page compares (epoch, sequence). That removed its session lists, the boot
bookkeeping for each cell, and the module that related streamed views to polls. What remains is what the node cannot know:

- **A fix time that the node has lost.** A later position was written after the previous one, so the previous time bounds its
  age from above. The time at which the page first saw it bounds the age from below, and so can look too fresh; it is used
  only without a previous fix, and is labelled.
- **Values and evidence from before a restore.** A lower version of another session is shown beside the logged one, since
  a wiped owner's later write can have a lower epoch in the first protocol. Wrong guess: that the rule for the node's
  recovered status could go too. `test_status_from_the_mirror_replaces_the_logged_one` failed without it.

`unverified_cells` now also has the values that a gone report removed. Unfiltered, a cut-off node would send a phone one
notice for each radio of the mesh. So a connection skips cells that it saw readable, and starts with the 10 newest.
