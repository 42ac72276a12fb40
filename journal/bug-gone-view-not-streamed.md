# Subscribers missed a withdrawn gone report, and a gone radio's late cells

**Found by** a model tester's record of a live mesh.

**Symptom.** `get_node` went from `gone` to `catching_up`, and `cellmesh watch` kept `gone` until a row arrived. No view ever had `late_cells`.

**Cause.** The core did not list the owner as changed when it withdrew a report. The API took late cells from an event that an earlier
protocol had emitted for them. The test passed, because its stub node still emitted that event.

**Fix.** Each change of the report lists the owner. Late cells are the held copies of a gone owner, and the stub reports them as the core does.

**Tests.** `test_withdrawn_report_is_a_change_of_its_owner` and `test_subscriber_gets_a_late_status_without_a_return_of_its_owner`.
