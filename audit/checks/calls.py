"""A call for help is a write of its own, ends only by its owner's later write, and is kept."""

from collections.abc import Iterator

from audit.checks import Finding
from audit.checks.index import RecordIndex
from audit.record import Write
from cellmesh.client.model import CellWrite


def check_calls(index: RecordIndex) -> Iterator[Finding]:
    calls: dict[tuple[str, str], Write] = {}  # By owner and call id.
    for owner in index.node_names:
        for write in index.writes[owner, "emergency"]:
            if write.result and write.value["active"]:
                if (key := (owner, _get_call_id(write.result))) in calls:
                    yield Finding("call_merged", write.end_s, owner, str(write.result))
                calls[key] = write
    yield from _check_ends(index, calls)
    yield from _check_final_lists(index, calls)


def _get_call_id(write: CellWrite) -> str:
    assert isinstance(write.value, dict)
    return str(write.value["call_id"])


def _check_ends(index: RecordIndex, calls: dict[tuple[str, str], Write]) -> Iterator[Finding]:
    ended_s: dict[tuple[str, str], tuple[float, str]] = {}  # The first such read, with its node.
    for read in (read for reads in index.reads.values() for read in reads):
        for view in read.views:
            for call in view.calls:
                if not call.active and (key := (view.name, call.call_id)) in calls:
                    report = (read.end_s, read.node)
                    ended_s[key] = min(ended_s.get(key, report), report)
    for key, (time_s, reader) in ended_s.items():
        writes = index.writes[key[0], "emergency"]
        if not any(calls[key].start_s < write.start_s <= time_s for write in writes):
            yield Finding("call_ended_without_clear", time_s, reader, " ".join(key))


def _check_final_lists(
    index: RecordIndex, calls: dict[tuple[str, str], Write]
) -> Iterator[Finding]:
    acknowledged_keys = {
        (node, _get_call_id(write))
        for node, _, write in index.cell_updates
        if write.cell == "emergency" and write.state == "acknowledged"
    } & calls.keys()
    for reader in index.node_names if acknowledged_keys else ():
        for read, views in list(index.iterate_polls(reader))[-1:]:
            for owner, call_id in sorted(acknowledged_keys):
                view = views.get(owner)
                if not view or not (
                    view.omitted_call_count or any(call.call_id == call_id for call in view.calls)
                ):
                    detail = f"{owner} {call_id}"
                    yield Finding("acknowledged_call_missing", read.start_s, reader, detail)
