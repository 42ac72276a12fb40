"""Promise 5, first half: silent owners are gone everywhere, and running ones are not."""

from collections.abc import Iterator

from audit.checks import Finding
from audit.checks.cells import AGE_TOLERANCE_S
from audit.checks.index import RecordIndex, is_present, list_cells

GONE_TIMEOUT_S = 900
SHUTDOWN_NOTICE_S = 120
_GONE_TOLERANCE_S = 30
_MIN_PRESENCE_S = 480  # An owner present for so long had many chances to be heard.


def check_stopped_owners(index: RecordIndex) -> Iterator[Finding]:
    outages = {
        node: index.list_outages(node, ["kill", "stop"], ["start"]) for node in index.node_names
    }
    for reader in index.node_names:
        absences = index.list_absences(reader)
        findings: dict[tuple[str, str, float], Finding] = {}
        for read, views in index.iterate_polls(reader):
            recorded_owners = {view.name for view in read.views}
            for owner, view in views.items():
                for first, last in outages[owner]:
                    silence_s = read.start_s - first.end_s
                    if silence_s < 0 or (last and last.start_s < read.end_s):
                        continue
                    kinds = []
                    if view.state == "alive" and silence_s > GONE_TIMEOUT_S + _GONE_TOLERANCE_S:
                        kinds.append("late_gone")
                    if (
                        view.state == "alive"
                        and first.action == "stop"
                        and silence_s > SHUTDOWN_NOTICE_S
                        and is_present(absences, first.start_s - 120, first.end_s + 120)
                    ):
                        kinds.append("late_shutdown_notice")
                    age_s = view.last_heard_s if owner in recorded_owners else None
                    if age_s is not None and age_s + AGE_TOLERANCE_S < silence_s:
                        kinds.append("last_heard_understated")
                    for kind in kinds:
                        detail = (
                            f"{owner} is {view.state} with last_heard_s={age_s}, "
                            f"{silence_s:.0f} s after its {first.action}"
                        )
                        finding = Finding(kind, read.start_s, reader, detail)
                        findings.setdefault((kind, owner, first.end_s), finding)
        yield from findings.values()


def check_gone_reports(index: RecordIndex) -> Iterator[Finding]:
    absences = {node: index.list_absences(node) for node in index.node_names}
    for reader in index.node_names:
        reported_owners: set[str] = set()
        for read, views in index.iterate_polls(reader):
            for view in read.views:
                if view.state != "alive" and list_cells(view):
                    detail = f"{view.name} is {view.state}"
                    yield Finding("unreadable_cell_shown", read.start_s, reader, detail)
            start_s = read.start_s - _MIN_PRESENCE_S
            if not is_present(absences[reader], start_s, read.end_s):
                continue
            for owner, view in views.items():
                if view.state != "gone" or owner in reported_owners:
                    continue
                if is_present(absences[owner], start_s, read.end_s):
                    reported_owners.add(owner)
                    yield Finding("false_gone", read.start_s, reader, owner)
