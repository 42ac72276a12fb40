import pyarrow.parquet as pq

from cellmesh.analysis.checker import check_run
from cellmesh.analysis.history.finalize import finalize_history
from cellmesh.analysis.history.recorder import NodeRecorder, create_part_sink
from cellmesh.analysis.history.schema import POSITION
from cellmesh.node.recording import record_event
from cellmesh.protocol.effects import (
    HistoryReset,
    MessageDelivered,
    MessageExpired,
    OwnerGone,
    SessionStarted,
)
from cellmesh.protocol.values import MessageId, pack_position
from tests.support.history_builder import HistoryBuilder, create_close_scenario


def read_rows(output_directory, table_name):
    name = table_name if table_name == "copies" else f"{table_name}.parquet"
    return pq.read_table(output_directory / "history" / name).to_pylist()


def build_history(output_directory, text="Grüße", shown_s=12, accepting=(1,), heal_s=60):
    builder = HistoryBuilder(output_directory, create_close_scenario())
    for node in range(3):
        builder.boot(node, 0)
    position = builder.write(0, 10, pack_position(85, 180), POSITION)
    builder.show(1, shown_s, builder.write(0, 11, text), position, builder.write(2, 11, ""))
    builder.record(1, 13, "owner_gone", 0)
    builder.record(1, 13, "held_copies", [position])
    builder.show(1, 13, position)
    builder.add_frame(11.5, 0, [2, 1], accepting)
    builder.add_action(50, "partition", 1, 2)
    builder.add_action(heal_s, "heal")
    return builder


def test_plain_parquet_reader_recovers_what_was_recorded(tmp_path):
    build_history(tmp_path).finalize()
    versions = read_rows(tmp_path, "versions")
    position = pack_position(85, 180)
    assert [
        (row["reader"], row["time_us"], row["is_shown"], version["value"], version["text"])
        for row in read_rows(tmp_path, "copies")
        for version in [versions[row["version_id"]]]
    ] == [
        (1, 12_000_000, True, None, "Grüße"),
        (1, 12_000_000, True, position, None),
        (1, 12_000_000, True, None, ""),
        (1, 13_000_000, False, position, None),
        (1, 13_000_000, True, position, None),
    ]
    (gone,) = (row for row in read_rows(tmp_path, "events") if row["type"] == "owner_gone")
    assert (gone["node"], gone["owner"], gone["copy_row_count"]) == (1, 0, 3)
    receptions = read_rows(tmp_path, "receptions")
    assert [(row["receiver"], row["is_accepted"]) for row in receptions] == [(1, True), (2, False)]
    assert read_rows(tmp_path, "actions")[0]["nodes"] == [1, 2]
    assert not (tmp_path / "history" / "parts").exists()


def test_node_events_keep_all_their_fields(tmp_path):
    message_id = MessageId(2, 77, 5)
    expected_fields = {
        MessageDelivered(message_id, "a", "#all", "text"): {"age_us": None, "is_late": False},
        MessageDelivered(message_id, "a", "#all", "text", 9, True): {"age_us": 9, "is_late": True},
        MessageDelivered(message_id, "a", "b", "text", is_urgent=True, position=7): {
            "is_urgent": True,
            "needs_confirmation": False,
            "value": 7,
        },
        HistoryReset(2, "a", 77): {"type": "history_reset", "owner": 2, "session_id": 77},
        MessageExpired(message_id): {"type": "message_expired", "owner": 2, "number": 5},
        OwnerGone(2): {"owner": 2, "is_restored": False},
        OwnerGone(2, True): {"owner": 2, "is_restored": True},
        SessionStarted(2**40, 77): {"epoch": 2**40},
    }
    recorder = NodeRecorder(create_part_sink(tmp_path, 0))
    for event in expected_fields:
        record_event(recorder, 1, event)
    recorder.flush()
    HistoryBuilder(tmp_path, create_close_scenario()).finalize()
    for row, expected in zip(read_rows(tmp_path, "events"), expected_fields.values(), strict=True):
        assert {name: row[name] for name in expected} == expected


def test_result_ignores_chunk_boundaries_and_job_count(tmp_path):
    results = []
    for job_count, flush_period in ((1, None), (3, 7)):
        builder = HistoryBuilder(tmp_path / str(job_count), create_close_scenario(70))
        for node in range(70):
            builder.boot(node, 0)
        copies = [builder.write(node, 500, 1000 + node, POSITION) for node in range(70)]
        for node in range(70):
            builder.show(node, 510 + node, *copies)
            builder.show(node, 600, (0, POSITION, 1, 1, 1, node % 40))
        builder.finalize(flush_period=flush_period, job_count=job_count)
        results.append(check_run(builder.output_directory, job_count))
    assert results[0] == results[1]
    assert results[0].summary["safety_violation_counts"] == {"unstored_value": 70}


def test_hash_covers_every_table(tmp_path):
    variants = [{}, {"text": "other"}, {"shown_s": 12.5}, {"accepting": ()}, {"heal_s": 61}]
    hashes = {
        build_history(tmp_path / str(index), **variant).check().summary["history_sha256"]
        for index, variant in enumerate(variants)
    }
    assert len(hashes) == len(variants)


def test_many_versions_keep_their_identity_across_automatic_flushes(history):
    copies = [history.write(0, 10, 1000 + index, POSITION) for index in range(5000)]
    for copy in copies:
        history.show(1, 11, copy)
    history.finalize()
    versions = read_rows(history.output_directory, "versions")
    rows = read_rows(history.output_directory, "copies")
    assert [versions[row["version_id"]]["value"] for row in rows] == [copy[5] for copy in copies]


def test_truncated_chunk_of_a_killed_node_is_dropped(tmp_path):
    sink, chunks = create_part_sink(tmp_path, 0), []
    recorder = NodeRecorder(chunks.append)
    for action in ("boot", "pause"):
        recorder.record_lifecycle(1, action)
        recorder.flush()
    sink(b"".join(chunks)[:-1])
    finalize_history(
        tmp_path,
        scenario_name="test",
        protocol="test",
        end_us=2,
        node_process_count=1,
        promises_enforced=True,
        is_complete=False,
    )
    assert [row["type"] for row in read_rows(tmp_path, "events")] == ["boot"]
