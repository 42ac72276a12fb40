"""Checks the logs of `live_load.py` against the promises, for a mesh whose disks are not wiped.

python -m tests.support.live_promises LOG...
"""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

CELLS = ("display_name", "position", "telemetry", "status")
MESSAGE_STATES = ("pending", "acknowledged", "delivered")


def parse_log(contents):
    return [json.loads(line) for line in contents.splitlines()]


def select_changes(records, *change_types):
    for record in records:
        if record["record"] == "change" and record["change"]["type"] in change_types:
            yield record["node"], record["change"]


def select_finals(records):
    return {record["node"]: record for record in records if record["record"] == "final"}


def select_stored_messages(records):
    """Return the load's messages that a client was told are stored, by sender and text."""
    return {
        (sender, message["text"]): message
        for sender, message in select_changes(records, "sent_message")
        if message["text"].startswith("load ")
    }


def is_addressed_to(message, sender, final):
    return final["node"] != sender and message["recipient"] in (final["node"], *final["channels"])


def check_views(records):
    attempts = {(r["node"], r["text"]) for r in records if r["record"] == "attempt"}
    newest_versions, values = {}, {}
    for reader, view in select_changes(records, "node"):
        for cell_name in CELLS:
            if not (cell := view[cell_name]):
                continue
            owner, version, value = view["name"], cell["version"], cell["value"]
            order = (version["epoch"], version["sequence"])
            if order < newest_versions.get((reader, owner, cell_name), order):
                yield f"regression: {reader} saw {owner} {cell_name} move back to {order}"
            newest_versions[reader, owner, cell_name] = order
            if values.setdefault((owner, cell_name, *version.values()), value) != value:
                yield f"two values: {owner} {cell_name} {version}"
            if cell_name == "display_name" and value != owner and (owner, value) not in attempts:
                yield f"unwritten value: {reader} saw {value!r} from {owner}"


def check_durability(records):
    finals = select_finals(records)
    for owner, write in select_changes(records, "cell_write"):
        is_load = write["cell"] == "display_name" and write["value"].startswith("load ")
        if is_load and finals[owner]["display_names"].get(owner, "") < write["value"]:
            yield f"lost cell write: {owner} {write}"
    for sender, message in select_changes(records, "sent_message"):
        states = [m["state"] for m in finals[sender]["sent"] if m["text"] == message["text"]]
        if max(map(MESSAGE_STATES.index, states), default=-1) < MESSAGE_STATES.index(
            message["state"]
        ):
            yield f"lost message or state: {sender} {message}"
    for reader, item in select_changes(records, "message", "gap"):
        if item not in finals[reader]["inbox"]:
            yield f"lost inbox entry: {reader} {item}"


def check_inboxes(records):
    attempts = {(r["node"], r["text"], r["recipient"]) for r in records if r["record"] == "attempt"}
    stored_messages = select_stored_messages(records)
    for reader, final in select_finals(records).items():
        texts_by_sender = defaultdict(list)
        for item in final["inbox"]:
            if item["type"] == "gap":
                yield f"gap notice, although no ring overflowed: {reader} {item}"
            elif item["text"].startswith("load "):
                texts_by_sender[item["sender"]].append(item["text"])
                if (item["sender"], item["text"], item["recipient"]) not in attempts:
                    yield f"unsent message: {reader} {item}"
        for sender, texts in texts_by_sender.items():
            if texts != sorted(set(texts)):
                yield f"reordered or duplicated: {reader} from {sender}"
        for (sender, text), message in stored_messages.items():
            texts = texts_by_sender[sender]
            is_due = message["state"] == "delivered" or text < max(texts, default="")
            if is_due and text not in texts and is_addressed_to(message, sender, final):
                yield f"silent loss: {reader} lacks {message}"


def find_violations(records):
    return [*check_views(records), *check_durability(records), *check_inboxes(records)]


def find_unconverged(records):
    """Return the stored writes that a node lacks. A node out of range lacks them rightly."""
    finals = select_finals(records)
    stored_messages = select_stored_messages(records)
    missing = []
    for reader, final in finals.items():
        received = {(item["sender"], item.get("text")) for item in final["inbox"]}
        for (sender, text), message in stored_messages.items():
            if (sender, text) not in received and is_addressed_to(message, sender, final):
                missing.append((reader, sender, "message"))
        for owner, owner_final in finals.items():
            expected_name = owner_final["display_names"].get(owner)
            if expected_name and final["display_names"].get(owner) != expected_name:
                missing.append((reader, owner, "display_name"))
    return missing


def main():
    records = [record for path in sys.argv[1:] for record in parse_log(Path(path).read_bytes())]
    changes = (record["change"] for record in records if record["record"] == "change")
    print(dict(Counter(change["type"] for change in changes)))
    violations, missing = find_violations(records), find_unconverged(records)
    print(f"{len(select_stored_messages(records))} messages of the load were stored")
    print(f"{len(missing)} missing: {dict(Counter(kind for _, _, kind in missing))}")
    print(f"by reader: {Counter(reader for reader, _, _ in missing).most_common(5)}")
    print(f"{len(violations)} violations", *violations[:20], sep="\n")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
