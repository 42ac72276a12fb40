"""`python -m audit.replay DIRECTORY OUTPUT`: an audit's messages and faults as a scenario.

`cellmesh run OUTPUT` then shows whether a finding needs the live runtime or a busy machine.
"""

import csv
import shutil
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import click

from audit import record
from audit.driver import RECORD_NAME

_RENAMED_ACTIONS = {"kill": "crash", "stop": "shutdown"}
_SHUTDOWN_DURATION_S = 31  # A scenario's node counts as stopped only after 30 s.
_FIRST_BOOT_DURATION_S = 61


def write_replay(directory: Path, output_directory: Path) -> None:
    events = record.read_events(directory / RECORD_NAME)
    phase_times_s = {each.name: each.start_s for each in events if isinstance(each, record.Phase)}
    shutil.copytree(directory / "scenario", output_directory)
    settings_path = output_directory / "scenario.toml"
    times_s = {"warmup_s": phase_times_s["steady"], "duration_s": phase_times_s["end"]}
    lines = [f"{key} = {time_s:.0f}" for key, time_s in times_s.items()]
    lines += (
        line
        for line in settings_path.read_text().splitlines()
        if not line.startswith(tuple(times_s))
    )
    settings_path.write_text("\n".join(lines) + "\n")
    _write_table(
        output_directory / "messages.csv",
        ("time_s", "sender", "recipient", "text", "flags"),
        _convert_sends(events),
    )
    _write_table(
        output_directory / "events.csv",
        ("time_s", "action", "nodes", "value"),
        [*_convert_faults(events), (phase_times_s["quiet"], "quiet", "", "")],
    )


def _convert_sends(events: list[record.Event]) -> Iterator[tuple[object, ...]]:
    for send in events:
        if isinstance(send, record.Send) and send.result:
            flags = " ".join(flag for flag in ("urgent", "confirm") if getattr(send, flag))
            yield send.start_s, send.node, send.recipient, send.text, flags


def _convert_faults(events: list[record.Event]) -> Iterator[tuple[object, ...]]:
    stopped_times_s: dict[str, float] = {}
    for event in events:
        if isinstance(event, record.Write) and event.cell == "status" and event.result:
            yield event.start_s, "status", event.node, event.value
        if not isinstance(event, record.Fault) or event.start_s < _FIRST_BOOT_DURATION_S:
            continue
        action, time_s = _RENAMED_ACTIONS.get(event.action, event.action), event.start_s
        names = [name for name in event.nodes if action != "crash" or name not in stopped_times_s]
        for name in names:
            if action in ("crash", "shutdown"):
                stopped_times_s[name] = time_s + _SHUTDOWN_DURATION_S * (action == "shutdown")
            elif action == "start":
                time_s = max(time_s, stopped_times_s.pop(name))
        if names:
            yield time_s, action, " ".join(names), ""


def _write_table(path: Path, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([header, *rows])


@click.command()
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("output_directory", type=click.Path(path_type=Path))
def replay_command(directory: Path, output_directory: Path) -> None:
    """Write the audit in DIRECTORY as a scenario, without its emergencies and channel kills."""
    write_replay(directory, output_directory)


if __name__ == "__main__":
    replay_command()
