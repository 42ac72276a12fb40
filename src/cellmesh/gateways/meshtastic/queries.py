"""Answers the packets that do not change the node, most of which clients send on connecting."""

import time
from typing import Any

from cellmesh.client import NodeClient
from cellmesh.gateways.meshtastic.schema import (
    ConfigType,
    PortNumber,
    decode_message,
    encode_message,
)
from cellmesh.gateways.meshtastic.text_commands import describe_last_order, parse_command
from cellmesh.gateways.meshtastic.translation import Translator, get_metrics_fields


def answer_query(node: NodeClient, translator: Translator, packet: Any) -> list[bytes] | None:
    """Return the `FromRadio` payloads that answer the `MeshPacket`, or None if it is no query."""
    if (command := parse_command(packet)) and command.name == "missing":
        notices = (translator.encode_answer(packet, text) for text in describe_last_order(node))
        return [*notices, translator.encode_acknowledgement(packet.id, translator.node_number)]
    if packet.to != translator.node_number:
        return None
    if packet.decoded.portnum == PortNumber.ADMIN_APP:
        return _answer_admin_query(node, translator, packet)
    if packet.decoded.portnum == PortNumber.TELEMETRY_APP and packet.decoded.want_response:
        return _answer_telemetry_query(node, translator, packet)
    return None


def _answer_admin_query(
    node: NodeClient, translator: Translator, packet: Any
) -> list[bytes] | None:
    message = decode_message("AdminMessage", packet.decoded.payload)
    if message.HasField("set_time_only"):  # Ignored: the node reads its machine's clock.
        acknowledgement = translator.encode_acknowledgement(packet.id, translator.node_number)
        return [acknowledgement] if packet.want_ack else []
    if message.get_owner_request:
        user = translator.get_user_fields(node.get_node(node.get_info().name))
        payload = encode_message("AdminMessage", get_owner_response=user)
    elif message.get_config_request == ConfigType.SESSIONKEY_CONFIG:  # Settings need no key.
        payload = encode_message("AdminMessage", get_config_response={"sessionkey": {}})
    else:
        return None
    return [translator.encode_response(packet.id, PortNumber.ADMIN_APP, payload)]


def _answer_telemetry_query(
    node: NodeClient, translator: Translator, packet: Any
) -> list[bytes] | None:
    request = decode_message("Telemetry", packet.decoded.payload)
    info, views = node.get_info(), node.list_nodes()
    fields_by_kind = get_metrics_fields(node.get_node(info.name))
    fields_by_kind["local_stats"] = {
        "uptime_seconds": int(info.uptime_s),
        "num_online_nodes": sum(view.state == "alive" for view in views),
        "num_total_nodes": len(views),
    }
    for kind, fields in fields_by_kind.items():
        if request.HasField(kind):
            payload = encode_message("Telemetry", time=int(time.time()), **{kind: fields})
            return [translator.encode_response(packet.id, PortNumber.TELEMETRY_APP, payload)]
    return None
