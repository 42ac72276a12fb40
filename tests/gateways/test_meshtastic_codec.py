"""The schema and the framing, against the official package's descriptors."""

import io

import pytest
from google.protobuf.descriptor_pb2 import FieldDescriptorProto
from hypothesis import given
from hypothesis import strategies as st
from meshtastic import mesh_interface
from meshtastic.protobuf import (
    admin_pb2,
    channel_pb2,
    config_pb2,
    mesh_pb2,
    portnums_pb2,
    telemetry_pb2,
)

from cellmesh.gateways.meshtastic import schema
from cellmesh.gateways.meshtastic.framing import FramingError, encode_frame, read_payloads

OFFICIAL_DESCRIPTORS = {
    **config_pb2.Config.DESCRIPTOR.nested_types_by_name,
    **{
        name: descriptor
        for module in (admin_pb2, channel_pb2, config_pb2, mesh_pb2, telemetry_pb2)
        for name, descriptor in module.DESCRIPTOR.message_types_by_name.items()
    },
}


def list_payloads(data):
    return list(read_payloads(io.BytesIO(data)))


def test_fields_match_official_schema():
    for message_name, fields in schema.MESSAGE_FIELDS.items():
        for field_name, declaration in fields.items():
            field = OFFICIAL_DESCRIPTORS[message_name].fields_by_name[field_name]
            type_name = FieldDescriptorProto.Type.Name(field.type).removeprefix("TYPE_").lower()
            if field.message_type:
                type_name = field.message_type.name
            assert declaration == (field.number, type_name.replace("enum", "uint32")), field_name


def test_constants_match_official_schema():
    for enumeration, official_enumeration in (
        (schema.PortNumber, portnums_pb2.PortNum),
        (schema.RoutingError, mesh_pb2.Routing.Error),
        (schema.ChannelRole, channel_pb2.Channel.Role),
        (schema.DeviceRole, config_pb2.Config.DeviceConfig.Role),
        (schema.ConfigType, admin_pb2.AdminMessage.ConfigType),
    ):
        for member in enumeration:
            assert official_enumeration.Value(member.name) == member
    assert schema.PRIVATE_HARDWARE_MODEL == mesh_pb2.PRIVATE_HW
    assert schema.US_REGION_CODE == config_pb2.Config.LoRaConfig.US
    assert schema.WITHOUT_NODES_CONFIG_ID == mesh_interface.NODELESS_WANT_CONFIG_ID


def test_zero_error_reason_is_encoded():
    assert schema.encode_message("Routing", error_reason=0) == b"\x18\x00"


def test_frame_has_start_bytes_and_big_endian_size():
    assert encode_frame(bytes(258)) == b"\x94\xc3\x01\x02" + bytes(258)


@given(st.lists(st.binary(min_size=1, max_size=512), max_size=4))
def test_payloads_round_trip_between_stray_bytes(payloads):
    data = b"".join(b"\xc3" * 32 + b"\x94" + encode_frame(payload) for payload in payloads)
    assert list_payloads(data) == payloads


def test_truncated_frame_is_dropped():
    frame = encode_frame(b"payload")
    for size_bytes in range(len(frame)):
        assert list_payloads(frame + frame[:size_bytes]) == [b"payload"]


def test_oversized_header_is_skipped():
    assert list_payloads(b"\x94\xc3\x02\x01" + encode_frame(b"next")) == [b"next"]


def test_http_request_is_refused_but_payload_may_mention_http():
    assert list_payloads(encode_frame(b"GET / HTTP/1.1")) == [b"GET / HTTP/1.1"]
    with pytest.raises(FramingError):
        list_payloads(b"POST / HTTP/1.1\r\n\r\n" + encode_frame(b"payload"))
