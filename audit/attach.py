"""`python -m audit.attach`: audit a running mesh, whose scenario and faults are not recorded.

Each machine appends to its own record. Times are Unix times multiplied by the mesh's speed.
"""

import contextlib
import random
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from audit.checks.index import RecordIndex
from audit.clients import RecordingClient
from audit.record import ATTACHED_TEXT_SUFFIX, Header, Recorder, read_events
from audit.report import report_record
from cellmesh.client import NodeClient
from cellmesh.client.directory import DataDirectory

_CHANNEL_MESSAGE_PROBABILITY = 0.2


class Attachment:
    """Records the nodes of one machine's data directory, the first of which must be running."""

    def __init__(self, data_directory: Path, record_path: Path) -> None:
        manifest = DataDirectory(data_directory).read_manifest()
        self._data_directory = data_directory
        self._node_names = names = manifest.node_names
        self.local_names = [names[index] for index in manifest.list_share_addresses(manifest.share)]
        with NodeClient(data_directory, self.local_names[0]) as client:
            speed = client.get_info().speed
        self._recorder = Recorder(record_path, speed, origin_unix_s=0)
        channels_by_node: dict[str, list[str]] = {name: [] for name in names}
        self._recorder.add_event(
            Header(manifest.scenario, 0, speed, 0, channels_by_node, is_attached=True)
        )

    def close(self) -> None:
        self._recorder.close()

    @contextlib.contextmanager
    def run_load(self, names: Sequence[str], interval_s: float) -> Iterator[None]:
        """Each node gets one client, which writes about every `interval_s` real seconds."""
        ready_event, stop_event = threading.Event(), threading.Event()
        ready_event.set()
        with ThreadPoolExecutor(2 * len(names)) as executor:
            futures = []
            for client in map(self._create_client, names):
                futures.append(executor.submit(client.follow_node, ready_event, stop_event))
                futures.append(executor.submit(self._repeat_writes, client, interval_s, stop_event))
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def record_final_states(self) -> None:
        for name in self.local_names:
            self._create_client(name).record_final_state()

    def _create_client(self, name: str) -> RecordingClient:
        first_number = time.time_ns() // 1_000_000  # Above those of any earlier client.
        return RecordingClient(self._data_directory, name, self._recorder, True, first_number)

    def _repeat_writes(
        self, client: RecordingClient, interval_s: float, stop_event: threading.Event
    ) -> None:
        rng = random.Random(client.name)
        recipients = [name for name in self._node_names if name != client.name]
        next_write_s = time.monotonic() + rng.uniform(0, interval_s)
        while not stop_event.wait(next_write_s - time.monotonic()):
            if not client.connected_event.wait(interval_s):
                continue
            next_write_s = time.monotonic() + rng.uniform(0.5, 1.5) * interval_s
            client.poll_views(())
            if rng.random() < 0.5:
                client.write_unique_text("display_name")
            else:
                is_channel = rng.random() < _CHANNEL_MESSAGE_PROBABILITY
                recipient = "#all" if is_channel else rng.choice(recipients)
                client.send_message(recipient, ATTACHED_TEXT_SUFFIX)


_directory_argument = click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
_record_argument = click.argument("record_path", type=click.Path(dir_okay=False, path_type=Path))


@click.group()
def attach_command() -> None:
    """Audit a running mesh whose disks are not wiped or restored."""


@attach_command.command("load")
@_directory_argument
@_record_argument
@click.option("--client-count", type=click.IntRange(1), default=8)
@click.option("--interval-s", type=click.FloatRange(0.01), default=60.0)
@click.option("--duration-s", type=click.FloatRange(0), default=60.0)
def load_command(
    data_directory: Path, record_path: Path, client_count: int, interval_s: float, duration_s: float
) -> None:
    """Write through some of this machine's nodes, and record what they show."""
    with contextlib.closing(Attachment(data_directory, record_path)) as attachment:
        names = attachment.local_names
        names = random.Random(1).sample(names, min(client_count, len(names)))
        with attachment.run_load(names, interval_s):
            time.sleep(duration_s)


@attach_command.command("final")
@_directory_argument
@_record_argument
def final_command(data_directory: Path, record_path: Path) -> None:
    """Record the state of all of this machine's nodes."""
    with contextlib.closing(Attachment(data_directory, record_path)) as attachment:
        attachment.record_final_states()


@attach_command.command("check")
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def check_command(paths: tuple[Path, ...]) -> None:
    """Check the records of all machines together."""
    index = RecordIndex(event for path in paths for event in read_events(path))
    sys.exit(report_record(index, paths[0].with_name("findings.txt")))


if __name__ == "__main__":
    attach_command()
