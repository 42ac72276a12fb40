"""The packet IDs of the texts that an earlier release stored."""

import json
import zlib

import pytest
from meshtastic.protobuf.portnums_pb2 import PortNum

from tests.live.test_backup import extract_release
from tests.support.gateways import run_gateway
from tests.support.live_mesh import LiveMesh, create_backup, restore_backup
from tests.support.meshtastic_client import open_client


@pytest.mark.parametrize("release", ["dd29bf4", "5bce3e4"])
def test_upgrade_and_restore_keep_the_packet_ids(tmp_path, release):
    extract_release(tmp_path, release)
    stored = json.loads((tmp_path / "node-states.json").read_bytes())["ana"]
    keys = [
        f"{stored['inbox_id']}/{item['cursor']}" if release == "dd29bf4" else item["message_id"]
        for item in stored["inbox"]
    ]
    assert keys
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        mesh.run_drill("partition", "ana")
        with mesh.connect("ben") as ben:  # After ben's restart, its send time is unknown.
            message = ben.send_message("ana", "mayday")
        create_backup(mesh, tmp_path / "backup")
        restore_backup(mesh, tmp_path / "backup")
        with (
            run_gateway("meshtastic", mesh.data_directory, "ana") as gateway,
            open_client(gateway) as client,
        ):
            client.read_handshake()
            packets = iter(lambda: client.read_packet(PortNum.TEXT_MESSAGE_APP), None)
            packets = (each for each in packets if b"cho is silent" not in each.decoded.payload)
            for key in keys:
                assert next(packets).id == zlib.crc32(key.encode())
            packet = next(each for each in packets if each.decoded.payload.endswith(b"mayday"))
    assert packet.id == zlib.crc32(message.message_id.encode())
