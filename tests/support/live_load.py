"""Client load on a live mesh, with a log of everything that the clients send and are told.

The log is JSON lines, for `live_promises.py`. On a mesh of several machines, run this on each:

    python -m tests.support.live_load load DATA_DIRECTORY LOG --duration-s 300
    python -m tests.support.live_load final DATA_DIRECTORY LOG
"""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import click
import msgspec

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.directory import DataDirectory

CHANNEL_MESSAGE_PROBABILITY = 0.2
RECONNECT_DELAY_S = 0.1


def append_record(log, node_name, record_type, **fields):
    record = {"node": node_name, "record": record_type, "at": time.time(), **fields}
    log.write(msgspec.json.encode(record) + b"\n")


def list_local_names(data_directory):
    manifest = DataDirectory(data_directory).read_manifest()
    return [manifest.node_names[index] for index in manifest.list_share_addresses(manifest.share)]


def submit_write(client, node_name, recipients, log, rng):
    """The text holds a stamp that increases with each write of this node."""
    text = f"load {time.time_ns() // 1000}"
    with contextlib.suppress(RequestRefusedError):  # A full ring, or a radio not yet heard of.
        if rng.random() < 0.5:
            append_record(log, node_name, "attempt", text=text, recipient=None)
            change = client.set_display_name(text)
        else:
            is_channel = rng.random() < CHANNEL_MESSAGE_PROBABILITY
            recipient = "#all" if is_channel else rng.choice(recipients)
            append_record(log, node_name, "attempt", text=text, recipient=recipient)
            change = client.send_message(recipient, text)
        append_record(log, node_name, "change", change=change)


def run_client(data_directory, node_name, interval_s, log, stop_event):
    rng = random.Random(node_name)
    names = DataDirectory(data_directory).read_manifest().node_names
    recipients = [name for name in names if name != node_name]
    next_write_s = time.monotonic() + rng.uniform(0, interval_s)
    while not stop_event.wait(RECONNECT_DELAY_S):
        with contextlib.suppress(UnavailableError), contextlib.ExitStack() as stack:
            client = stack.enter_context(NodeClient(data_directory, node_name, timeout_s=2))
            for view in client.list_nodes():
                append_record(log, node_name, "change", change=view)
            subscription = stack.enter_context(client.subscribe())
            while not stop_event.is_set():
                if time.monotonic() >= next_write_s:
                    next_write_s = time.monotonic() + rng.uniform(0.5, 1.5) * interval_s
                    submit_write(client, node_name, recipients, log, rng)
                if change := subscription.read_change(0.05):
                    append_record(log, node_name, "change", change=change)


@contextlib.contextmanager
def run_load(data_directory, node_names, interval_s, log):
    """Each node gets one client, which writes about every `interval_s` real seconds."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(node_names)) as executor:
        futures = [
            executor.submit(run_client, data_directory, name, interval_s, log, stop_event)
            for name in node_names
        ]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def record_final_states(data_directory, log):
    for name in list_local_names(data_directory):
        with NodeClient(data_directory, name) as client:
            views = client.list_nodes()
            append_record(
                log,
                name,
                "final",
                channels=client.get_info().channels,
                inbox=client.read_inbox(),
                sent=client.list_sent_messages(),
                display_names={
                    view.name: view.display_name.value for view in views if view.display_name
                },
            )


@click.command()
@click.argument("phase", type=click.Choice(["load", "final"]))
@click.argument("data_directory")
@click.argument("log_path")
@click.option("--client-count", default=8)
@click.option("--interval-s", default=60.0)
@click.option("--duration-s", default=60.0)
def main(phase, data_directory, log_path, client_count, interval_s, duration_s):
    with open(log_path, "ab", buffering=0) as log:
        if phase == "final":
            record_final_states(data_directory, log)
            return
        names = random.Random(1).sample(list_local_names(data_directory), client_count)
        with run_load(data_directory, names, interval_s, log):
            time.sleep(duration_s)


if __name__ == "__main__":
    main()
