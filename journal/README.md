# Journal

Each entry describes one design decision: the problem, the options that were tried with their numbers, and
what failed. Entries describe the code of their time, and [the manual](../README.md#manual) describes today's.

## Releases and baselines

Later versions are measured against these commits.

| Commit | What it is |
|---|---|
| `22a654f` | Tuned carrier sense without rounds, the first baseline. It is no release, although [early entries](../alternatives/journal/carrier-sense.md) call it `v0.1.0`. |
| `dd29bf4` | Release 0.1.0, with the rooted protocol |
| `5bce3e4` | Release 0.2.0, with slotted gossip |
| `f06650b` | Release 0.3.0, the baseline of the work on 0.4.0 |
| `7461e85` | The last protocol with sessions, frozen as [`alternatives/sessions`](../alternatives/README.md) |
| `8eba59e` | The new core before the last changes of 0.4.0 |
| `e2f2efc` | Release 0.4.0, the baseline of the work on 0.5.0 |
| `8798128` | Release 0.5.0, the baseline of the work on 0.6.0 |

## Design decisions

| Subject | Entries |
|---|---|
| Safety rules | [The core](core.md), [repair](repair.md), [the roster](roster.md), [places](places.md), [urgent messages and confirmations](urgent-and-confirmations.md), [calls for help](calls.md), [the inbox](inbox-by-message-id.md), [merged roster changes](merged-roster-changes.md), [wrong answers](wrong-answers.md), [open message bugs](open-message-bugs.md), [the promises against the requirements](promise-review.md) |
| Transport | [Slotted gossip](slotted-gossip.md), [a leaner transport](lean-transport.md), [sweeps of its settings](transport-sweeps.md), [what each rule gains](ablation.md), [what fills a turn](exposure.md), [the message path](message-path.md), [message direction](message-direction.md), [zone coverage](zone-coverage.md), [crew reports](crew-reports.md), [the price of liveness](price-of-liveness.md) and [of a relay's own sets](price-of-own-sets.md), [repair in dense meshes](repair-in-dense-meshes.md), [backlogs in small ones](backlogs-in-small-meshes.md), [repair among peers](peer-repair.md), [where messages wait](where-messages-wait.md), [messages that only radios hold](messages-that-only-radios-hold.md), [key announcements](key-announcements.md), [overload](overload.md), [the missed marks](marks.md), [the cold start](cold-start.md), [deep meshes](deep-meshes.md), [leaf relays](leaf-relays.md), [text compression](text-compression.md), [erasure-coded fragments](erasure-coded-fragments.md), [shutdown notices](shutdown-notice-spread.md), [weak links](weak-links-at-full-size.md) |
| Channel access | [Time at the limits](time-at-the-limits.md), [the slot grid](slot-grid.md), [sharing turns](turn-assignment.md), [measured links](measured-links.md), [backlogs in the window](window-backlogs.md), [the limited sweep](limited-sweep.md), [repair under a limit](limited-repair.md), [limited airtime](limited-airtime.md), [the least duty cycle](minimum-duty-cycle.md) |
| Storage | [The durable store](durable-store.md), [conversion](conversion.md), [backup and restore](backup-and-restore.md), [inbox identity](inbox-identity.md) |
| Live mesh | [Timing](live-timing.md), [a slow host](slow-host.md), [the serial modem](serial-modem.md), [the transport between machines](machine-transport.md) |
| Gateways | [Design](gateways.md), [unusual cases](gateway-rules.md), [alarms](alarms.md), [TAK and MQTT](tak-and-mqtt.md), [the base map](base-map.md), [mesh health](mesh-health.md), [drafts and last values](page-drafts-and-last-values.md), [under faults](gateways-under-faults.md) |
| Simulator | [The channel](channel-model.md), [terrain](terrain.md), [speed](simulator-speed.md), [where the time goes](where-the-time-goes.md), [sweeps](sweep-executor.md), [flooding baselines](flooding-baselines.md) |
| Input and planning | [Scenario files](scenario-files.md), [ambiguous input](ambiguous-input.md), [input rules](input-rules.md), [repeater sites](site-choice.md) |
| Checking | [The checker's definitions](checker-definitions.md), [write order](checker-write-order.md), [its speed](checker-speed.md), [the fault search](fault-search.md), [stalls by cause](stalls-by-cause.md), [missing messages of lost disks](missing-messages-of-lost-disks.md), [the release check of 0.6.0](release-0.6.0.md), [the faults of a season](season-faults.md), [stall or delay](stall-or-delay.md), [whole runs of 0.6.0](whole-runs-after-the-fixes.md), [the audit](audit.md), [the release check](release-check.md), [verification at scale](verification-at-scale.md), [the gate](gate-baselines.md), [thousands of seeds](fault-search-at-scale.md) |
| Documentation | [A shorter manual](manual.md), [earlier measurements](earlier-measurements.md) |
| Replaced protocols | [`alternatives/journal`](../alternatives/journal) |

## Bugs

Each `bug-*.md` describes one bug: how it showed, its cause, the fix and its test. The
[known issues](../README.md#known-issues) list the open ones. Their names say what went wrong, so search them by
subject, as with `ls journal/bug-*{gone,shutdown}*`.

| Subject | Words in the names | Start with |
|---|---|---|
| Gone reports | `gone`, `shutdown`, `evidence` | [False gone reports](bug-false-gone.md) |
| Lost disks | `wipe`, `restore`, `disk`, `epoch` | [A write lost before the rejoin](bug-write-lost-before-rejoin.md) |
| Messages | `message`, `gap`, `receipt`, `backlog`, `walk-in` | [A false digest solution](bug-false-digest-solution-recurs.md) |
| Overload and repair | `slow`, `stale`, `starve`, `limited` | [Overload collapse](bug-overload-collapse.md) |
| Storage and upgrades | `damaged`, `copy`, `cursor`, `upgrade` | [A copy of a running node](bug-running-copy-inconsistent.md) |
| Gateways | `page`, `meshtastic`, `texts`, `export` | [A command consumes texts](bug-slow-command-consumes-texts.md) |
| Input files | `csv`, `kml`, `kmz`, `gpx`, `row`, `table` | [A second header drops rows](bug-second-header-drops-rows.md) |
