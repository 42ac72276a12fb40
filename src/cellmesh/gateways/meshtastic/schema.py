"""The subset of the Meshtastic client protocol that the gateway reads and writes.

Only field numbers and types are on the wire. The tests compare them with the official client's.
Enumerations are declared as `uint32`, which has the same encoding for these values.
"""

from enum import IntEnum
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

PACKAGE_NAME = "cellmesh.meshtastic"
BROADCAST_NODE_NUMBER = 0xFFFFFFFF
WITHOUT_NODES_CONFIG_ID = 69420  # The `want_config_id` of a client that needs no node list.
ONLY_NODES_CONFIG_ID = 69421  # The second stage of a phone app's handshake.
PRIVATE_HARDWARE_MODEL = 255
US_REGION_CODE = 1
ALERT_PRIORITY = 110

# Message name -> field name -> (field number, scalar type or message name).
MESSAGE_FIELDS: dict[str, dict[str, tuple[int, str]]] = {
    "ToRadio": {
        "packet": (1, "MeshPacket"),
        "want_config_id": (3, "uint32"),
        "heartbeat": (7, "Heartbeat"),
    },
    "Heartbeat": {},
    "QueueStatus": {
        "free": (2, "uint32"),
        "maxlen": (3, "uint32"),
        "mesh_packet_id": (4, "uint32"),
    },
    "FromRadio": {
        "packet": (2, "MeshPacket"),
        "my_info": (3, "MyNodeInfo"),
        "node_info": (4, "NodeInfo"),
        "config": (5, "Config"),
        "config_complete_id": (7, "uint32"),
        "channel": (10, "Channel"),
        "queueStatus": (11, "QueueStatus"),
        "metadata": (13, "DeviceMetadata"),
        "clientNotification": (16, "ClientNotification"),
    },
    "MeshPacket": {
        "from": (1, "fixed32"),
        "to": (2, "fixed32"),
        "channel": (3, "uint32"),
        "decoded": (4, "Data"),
        "id": (6, "fixed32"),
        "rx_time": (7, "fixed32"),
        "want_ack": (10, "bool"),
        "priority": (11, "uint32"),
    },
    "Data": {
        "portnum": (1, "uint32"),
        "payload": (2, "bytes"),
        "want_response": (3, "bool"),
        "request_id": (6, "fixed32"),
        "reply_id": (7, "fixed32"),
        "emoji": (8, "fixed32"),
    },
    "MyNodeInfo": {"my_node_num": (1, "uint32"), "nodedb_count": (15, "uint32")},
    "NodeInfo": {
        "num": (1, "uint32"),
        "user": (2, "User"),
        "position": (3, "Position"),
        "last_heard": (5, "fixed32"),
        "device_metrics": (6, "DeviceMetrics"),
    },
    "User": {
        "id": (1, "string"),
        "long_name": (2, "string"),
        "short_name": (3, "string"),
        "hw_model": (5, "uint32"),
        "role": (7, "uint32"),
    },
    "Position": {
        "latitude_i": (1, "sfixed32"),
        "longitude_i": (2, "sfixed32"),
        "time": (4, "fixed32"),
    },
    "Waypoint": {
        "id": (1, "uint32"),
        "latitude_i": (2, "sfixed32"),
        "longitude_i": (3, "sfixed32"),
        "expire": (4, "uint32"),
        "locked_to": (5, "uint32"),
        "name": (6, "string"),
        "description": (7, "string"),
        "icon": (8, "fixed32"),
    },
    "Telemetry": {
        "time": (1, "fixed32"),
        "device_metrics": (2, "DeviceMetrics"),
        "environment_metrics": (3, "EnvironmentMetrics"),
        "local_stats": (6, "LocalStats"),
    },
    "LocalStats": {
        "uptime_seconds": (1, "uint32"),
        "num_online_nodes": (7, "uint32"),
        "num_total_nodes": (8, "uint32"),
    },
    "DeviceMetrics": {"battery_level": (1, "uint32")},
    "EnvironmentMetrics": {"temperature": (1, "float")},
    "Routing": {"error_reason": (3, "uint32")},
    "AdminMessage": {
        "get_owner_request": (3, "bool"),
        "get_owner_response": (4, "User"),
        "get_config_request": (5, "uint32"),
        "get_config_response": (6, "Config"),
        "set_owner": (32, "User"),
        "set_fixed_position": (41, "Position"),
        "remove_fixed_position": (42, "bool"),
        "set_time_only": (43, "fixed32"),
    },
    "Channel": {"index": (1, "int32"), "settings": (2, "ChannelSettings"), "role": (3, "uint32")},
    "ChannelSettings": {"name": (3, "string")},
    "Config": {"lora": (6, "LoRaConfig"), "sessionkey": (9, "SessionkeyConfig")},
    "SessionkeyConfig": {},
    "LoRaConfig": {"use_preset": (1, "bool"), "region": (7, "uint32"), "tx_enabled": (9, "bool")},
    "DeviceMetadata": {"firmware_version": (1, "string"), "hw_model": (9, "uint32")},
    "ClientNotification": {"reply_id": (1, "uint32"), "message": (4, "string")},
}


class PortNumber(IntEnum):
    TEXT_MESSAGE_APP = 1
    POSITION_APP = 3
    NODEINFO_APP = 4
    ROUTING_APP = 5
    ADMIN_APP = 6
    WAYPOINT_APP = 8
    ALERT_APP = 11
    TELEMETRY_APP = 67


TEXT_PORT_NUMBERS = (PortNumber.TEXT_MESSAGE_APP, PortNumber.ALERT_APP)


class RoutingError(IntEnum):
    NONE = 0
    NO_ROUTE = 1
    NO_INTERFACE = 4
    MAX_RETRANSMIT = 5
    NO_CHANNEL = 6
    TOO_LARGE = 7
    BAD_REQUEST = 32
    NOT_AUTHORIZED = 33


class ChannelRole(IntEnum):
    PRIMARY = 1
    SECONDARY = 2


class DeviceRole(IntEnum):
    CLIENT = 0
    ROUTER = 2


class ConfigType(IntEnum):
    SESSIONKEY_CONFIG = 8


def create_message_classes() -> dict[str, Any]:
    # In edition 2023 every field has presence, so a field that is set to zero is encoded. The
    # official client fails on a `Routing` payload that omits `error_reason`.
    file_descriptor = descriptor_pb2.FileDescriptorProto(
        name="meshtastic_subset.proto",
        package=PACKAGE_NAME,
        syntax="editions",
        edition=descriptor_pb2.EDITION_2023,
    )
    for message_name, fields in MESSAGE_FIELDS.items():
        message_descriptor = file_descriptor.message_type.add(name=message_name)
        for field_name, (number, type_name) in fields.items():
            field = message_descriptor.field.add(name=field_name, number=number)
            if type_name in MESSAGE_FIELDS:
                field.type = field.TYPE_MESSAGE
                field.type_name = f".{PACKAGE_NAME}.{type_name}"
            else:
                field.type = field.Type.Value(f"TYPE_{type_name.upper()}")
    classes = message_factory.GetMessages([file_descriptor], descriptor_pool.DescriptorPool())
    return {name: classes[f"{PACKAGE_NAME}.{name}"] for name in MESSAGE_FIELDS}


MESSAGE_CLASSES = create_message_classes()


def encode_message(message_name: str, **fields: object) -> bytes:
    """Serialize `fields`. A nested message is a dict, and a field that is None is omitted."""
    payload: bytes = MESSAGE_CLASSES[message_name](**fields).SerializeToString()
    return payload


def decode_message(message_name: str, payload: bytes) -> Any:
    """Parse `payload`, or raise `google.protobuf.message.DecodeError`."""
    return MESSAGE_CLASSES[message_name].FromString(payload)
