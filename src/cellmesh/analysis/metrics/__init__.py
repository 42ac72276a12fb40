"""The timing and airtime metrics. docs/metrics.md defines the main ones; these are the details.

Terms:

- Running: From a boot to the next crash or shutdown request. A pause does not restart it.
- Connected: A path of running, unpaused nodes in one partition joins the pair. Each link has mean
  power 3 dB above sensitivity in both directions and is not blocked. Links are evaluated every
  second; faults apply at their exact time. A revoked node is connected to none.
- Recipients: The nodes on a message's channel at the send, less those that leave it, or whose
  sender is revoked, before a delivery.
- Outage: A time in which `loss_probability` is 1. It breaks no connection. Its own duration is
  left out of the connected time behind a false gone report, a stuck copy and a loss without a gap
  notice, of a shutdown's 120 s, and of `convergence_s`. During it, nodes are cut off and no gap
  notice is avoidable. Delays, delivery and staleness count it like any other loss.
- Version order: The true time of the client's write. A value that its owner stores again keeps
  that time. A version's epoch, session id and sequence only identify it.
- Current version: The one that its owner last stored, adopted from the mesh, or got back with a
  restored disk. Staleness, convergence and stuck copies are measured against it.
- Holds a message: Has it in a synced store record or in its inbox.
- Within the ring: Fewer than 128 later messages of its sender have been sent and synced.

Infinity is `null` in JSON and `inf` elsewhere. Each block of percentiles has a `sample_count`;
where that is 0, the percentiles are 0 and the table says "not measured".

Keys of summary.json:

- `intended_delivery_ratio`: The share of all pairs of a message, the warm-up's included, and an
  addressed recipient that is delivered by the end, with no exclusion: `completed_delivery_count`
  of `intended_delivery_count`, or 1 without pairs. A refused send counts, and a skipped one does
  not.
- `intended_delay_s` `{p50,p99,max}`: Send to delivery over those pairs, except the ones delivered
  within the warm-up, each with the same weight. Undelivered is infinite.
  `intended_on_time_ratio` is the share of them within 60 s.
- `connected_radio_share`: The share of the radios' running time that `cut_off_s` leaves.
- `cut_off_s`: By name, longest first: the time from `warmup_s` to `duration_s` that a running,
  unpaused node spent outside the connected group with the most radios. Ties go to the group with
  the most nodes, then to that with the first node.
- `removed_nodes`, `removed_message_count`: What `--without` removed, with the messages that lost
  their sender or every recipient. These are in no ratio. `--message-factor` multiplies the count,
  and `--radio-factor` does not.
- `critical_repeater` `{name,max_cut_off_count}`: The repeater whose loss cuts off the most radios
  on average, as in `cellmesh coverage`: over five seeds from the run's own. If none cuts off any,
  it is the one that is the only repeater of the most radios, with a count of 0, or else `null`.
- `catch_up_delay_s` `{p50,p99,max}`: For the pairs that `message_delay_s` leaves out: from the
  start of the reader's next 120 s of unbroken connection to a holder, to the delivery or gap
  notice. The holder may change meanwhile. A pair with no such connection, or served before it, is
  excluded.
- `confirmation_delay_s` `{p50,p95,max}`: For the pairs of `message_delay_s` whose message is
  flagged `confirm`, weighted alike: from the send until the sender knows that the recipient has
  it. Never is infinite.
- `ack_delay_s` `{p50,p99}`: Send to acknowledgement or receipt, where the sender stays connected
  to some node for 120 s. Refused or never acknowledged is infinite.
- `gap_notice_count`: (Message, recipient) pairs that a gap notice reported as missed.
- `position_staleness_s`, `telemetry_staleness_s`, `status_staleness_s` `{p50,p95,p999,max}`:
  Sampled every 10 s until `duration_s`, over all settled reader and owner pairs: the time since
  the owner stored the first version newer than the shown one. A missing copy, gone or catching up
  included, is as stale as the owner's first version. A cell that was never written counts as 0.
- `position_staleness_s` `{moving_p95,worst_owner_p95,worst_reader_p95}`: Only owners that stored a
  newly written position in the last 60 s; the highest p95 of one owner; of one reader.
- `map_fill_s` `{p50,p95}`: For each boot after which the node stays connected to another for 600
  s: the time until it shows a position of 95% of the owners that were connected to it at the boot
  and had run for 300 s. A boot in the first 60 s counts the owners connected at 60 s. An owner
  counts until its connection breaks. A boot without such an owner is left out, and a map that
  never fills is infinite.
- `position_error_m` `{p50,p95}`: From the shown position to the true one, for moving owners.
  Missing is infinite.
- `false_gone_count`: Transitions to gone, from catching up too, although the owner was connected
  to the reader for 8 unbroken minutes within the last 14.5, or the reader accepted a frame from it
  within the last 14.5. A shutdown excuses a report until the owner's next boot, and for up to 15.5
  minutes while the reader has shown nothing from that boot. A report restored at boot is no
  transition if the reader's current disk had reported it, and had not shown the owner since. A
  frame that arrives during the sync of a report, and withdraws it, counts as accepted after it.
- `late_gone_count`: Owners shown by a running, unpaused reader 15.5 minutes after any node last
  received a frame from them; after 15.5 unbroken minutes in another partition; or 120 s after a
  shutdown, if the pair was settled and the reader stayed connected to a holder of the notice.
  That is a node that accepted every frame from the shutdown request to the stop; or one that
  reported the owner gone in those 120 s, after some node had accepted such a frame. A resumed
  reader has 50 ms to finish its disk syncs. It also counts a report that is missing or withdrawn
  at those times, for an owner that is on the roster or that the reader has shown since its boot.
  For that, the reader must have run for 15.5 minutes, or since before the shutdown.
- `undelivered_message_count`: Pairs of a message and a reader whose last disk has neither it nor
  its gap notice, although the reader was connected to a holder for the last 120 s of the run.
  `undelivered_predecessor_count` has instead those that a later message passed without any notice.
- `stuck_copy_count`: Reader and owner pairs in which one copy did not change through 15 connected
  minutes, while another reader held a newer version, stored since the owner last lost a disk. For
  a missing copy, as of an owner that stays gone, it is enough that the owner stored one. A stuck
  copy also fails a soak seed.
- `duty_cycle_limit` `{limit,window_s,exceeding_nodes}`: The scenario's `max_duty_cycle`, and each
  node that exceeded it with its share of its busiest hour, or of a shorter run.
- `airtime_share`: By purpose. The airtime of an empty frame is `overhead`; the rest of each frame
  is divided evenly among its bytes.
- `useful_records_per_airtime_s`: Versions and messages that were new to a reader, summed over
  readers, for each second that any node transmitted (`airtime_s`). By kind, and `total`.
- `excluded_share`: The share that each rule leaves out: of all message pairs (`message_delay`), of
  those left out (`catch_up_delay`), of all messages (`ack_delay`), and of all ordered pairs at all
  sample times (`staleness`).
- `sent_message_count`, `refused_message_count`, `skipped_message_count`,
  `refused_cell_write_count`, `skipped_status_count`, `frame_count`, `reception_count`,
  `expired_message_count`, `inbox_message_count`, `late_delivery_count`, `history_reset_count`,
  `acknowledgement_count`, `gone_report_count`, `shown_version_count`: Totals. A write is skipped
  when its node is down or paused.
- `scenario`, `protocol`, `seed`, `promises_enforced`, `node_count`, `node_process_count`,
  `history_sha256`, `simulated_time_s`, `format_version`: What was run. `format_version` is 2.
- `refused_roster_change_count`: Roster changes that were refused, or whose node was down.
- `wall_time_s`: The whole `cellmesh run`, checking included. `cellmesh check` keeps the value.

Convergence:

A quiet period runs from `quiet` to `active`; the final one from `duration_s` to the end. A `heal`,
or the end of `loss` 1, within a period starts another one with the same end. A period's clock
stops at the first instant at which every reader

- shows, of each owner that is connected to it, both running for 300 s, the versions that were
  current at the start, or newer ones; and
- has each message that is addressed to it and held by a connected node, or its gap notice, however
  recently the reader booted.

Only what was expected at the start counts, and only until that connection breaks. A version that
its owner lost to a wipe or restore, and has not replaced, is expected only where a connected
reader shows it. The result is `null` if the period ends first.
"""
