"""The frames that carried one message or one owner's row, and what became of each.

The history records only what each frame carried and who received it. The command replays all
frames and faults on the channel model, whose draws depend only on the seed. If the replay's
receivers differ from the recorded ones, as after an edit of the run's settings, the frame says so
and has no causes.

- A trace needs history format 2, and a protocol that sets `Transmission.message_ids` and
  `row_owners`. The list of messages needs neither.
- A frame names the owners whose cells it carries, not the versions.
- Frames with only an acknowledgement or a receipt are not part of a message's trace.
- A live mesh keeps no history, so it cannot be traced.
"""
