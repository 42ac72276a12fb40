# A restarted reader showed a running radio as shut down (open), and a revoked one as catching up (fixed)

**Found by** a tester (a model), on live nodes.

## A shutdown that has ended

**Symptom.** A reader reports a shutdown and stops. The radio boots again, and later the reader does. For 4 to 18 s, and once for over 90 s under faults, the reader shows `has_shut_down` beside a `last_heard_s` from the radio's new boot.

**Cause.** A notice from the disk has no age. Its stamp is no upper bound of its time, because the mesh clock may have jumped since, and relays then date the old evidence later. So only evidence from 35 s after the reader's boot, or a cell of the new boot, ends the notice.

**Tried.** Keeping `gone`, but without `has_shut_down`, while the evidence is ambiguous. The gateways read that as a radio that fell silent, so each such restart would log and announce a wrong silence. Not kept.
A stored time of the notice needs a clock that outlasts the reader's restart, and a booting node adopts the mesh's.

**Test.** `test_restarted_reader_drops_a_shutdown_at_evidence_of_a_later_boot`, an expected failure: 10 s.

## A revocation without its report

`cellmesh restore` keeps a later revocation, but the restored disk has no gone report for it, and the first review came 30 s after the boot. Until then the radio was `catching_up`. A boot now reviews the revoked owners at once. It costs one sync.

**Test.** `test_stored_revocation_without_a_gone_report_is_gone_at_the_boot`.
