"""The rows of the incident log's `messages.csv`."""

import csv
import io

from cellmesh.gateways.web.incident.export import LogRange, encode_messages_csv
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.message_entry import MessageEntry


def export_texts(tmp_path, texts):
    """All arrive at one time, as the messages of one frame do."""
    store = IncidentStore(tmp_path / "incident.sqlite")
    for index, text in enumerate(texts):
        store.add_message(MessageEntry(str(index), 1e9, "ana", "#all", text, "received"))
    store.flush()
    contents = b"".join(encode_messages_csv(LogRange(store, ()))).decode("utf-8-sig")
    rows = list(csv.DictReader(io.StringIO(contents)))
    assert {row["seen_time"] for row in rows} == {"2001-09-09T01:46:40Z"}
    return [row["text"] for row in rows]


def test_simultaneous_messages_keep_their_order(tmp_path):
    texts = ["Go north", "No, go south", "3 engines follow"]
    assert export_texts(tmp_path, texts) == texts


def test_formulas_numbers_and_dates_stay_text(tmp_path):
    texts = ["=1+1", "\t=2", "\r@A1", "0012", "10-4", "3/4", "12:30", "1E5", "50%", "(2)"]
    assert export_texts(tmp_path, texts) == [f"'{text}" for text in texts]
