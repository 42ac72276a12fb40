"""The requests of the node API and of the launcher's control socket, and their envelope."""

from typing import Annotated, Literal

from msgspec import Meta, Raw, Struct

from cellmesh.client.model import CellName, PlaceCategory, PlaceCellName, Position, Topic, Version

MAX_REQUEST_SIZE_BYTES = 256 * 1024
MAX_INBOX_PAGE_SIZE = 1000

Cursor = Annotated[int, Meta(ge=0, lt=2**62)]
IdempotencyKey = Annotated[str, Meta(min_length=1, max_length=64)]
# Looking a name up normalizes it, in a time that is quadratic in a run of combining marks.
Name = Annotated[str, Meta(max_length=256)]
Stamp = Annotated[int, Meta(ge=0, lt=7_258_118_400_000)]  # In milliseconds, before 2200.
PlaceId = Annotated[int, Meta(ge=1, lt=2**32)]


class Request(Struct, tag_field="method", forbid_unknown_fields=True, omit_defaults=True):
    pass


class GetInfo(Request, tag="get_info"):
    pass


class ListNodes(Request, tag="list_nodes"):
    pass


class GetNode(Request, tag="get_node"):
    name: Name


class SetPosition(Request, tag="set_position"):
    latitude: float
    longitude: float


class SetTelemetry(Request, tag="set_telemetry"):
    battery_percent: int
    temperature_c: int


class SetStatus(Request, tag="set_status"):
    text: str


class SetDisplayName(Request, tag="set_display_name"):
    text: str


class SetEmergency(Request, tag="set_emergency"):
    text: str = ""


class ClearEmergency(Request, tag="clear_emergency"):
    call_id: Annotated[str, Meta(max_length=32)] | None = None


class SetPlace(Request, tag="set_place"):
    name: Name
    points: tuple[Position, ...]
    category: PlaceCategory | None = None
    note: str | None = None
    place_id: PlaceId | None = None


class DeletePlace(Request, tag="delete_place"):
    name: Name | None = None
    place_id: PlaceId | None = None


class ListPlaces(Request, tag="list_places"):
    pass


class ReleaseCell(Request, tag="release_cell"):
    cell: Literal["position", "telemetry"]


class GetCellState(Request, tag="get_cell_state"):
    cell: CellName | PlaceCellName
    version: Version


class SendMessage(Request, tag="send_message"):
    recipient: Name
    text: str
    idempotency_key: IdempotencyKey | None = None
    urgent: bool = False
    confirm: bool = False


class GetSentMessage(Request, tag="get_sent_message"):
    message_id: str


class ListSentMessages(Request, tag="list_sent_messages"):
    pass


class ReadInbox(Request, tag="read_inbox"):
    after_cursor: Cursor = 0
    limit: Annotated[int, Meta(ge=1, le=MAX_INBOX_PAGE_SIZE)] = MAX_INBOX_PAGE_SIZE
    after_received_at: float | None = None


class Subscribe(Request, tag="subscribe"):
    topics: tuple[Topic, ...] = ("nodes", "inbox", "writes")
    after_cursor: Cursor | None = None
    after_received_at: float | None = None


class ExportDatabase(Request, tag="export_database"):
    pass


Address = Annotated[int, Meta(ge=0, lt=1024)]
Channels = Annotated[tuple[Name, ...], Meta(max_length=64)]
Key = Annotated[bytes, Meta(min_length=32, max_length=32)]
RadioKind = Literal["handheld", "vehicle", "repeater"]


class RadioIdentity(Struct, frozen=True):
    """What the launcher has provisioned a radio with."""

    address: Address
    name: Name
    kind: RadioKind
    channels: Channels
    public_key: Key


class GetRoster(Request, tag="get_roster"):
    pass


class ValidateAddition(Request, tag="validate_addition"):
    name: Name
    administrator_key: Key


class AddressUsage(Struct, frozen=True):
    """The result of `ValidateAddition`."""

    max_address: Address  # Of the radios that the node knows.
    is_catching_up: bool  # It may yet hear of others.


class AddRadio(Request, tag="add_radio"):
    administrator_key: Key
    identity: RadioIdentity
    channels: Channels | None = None
    previous_stamp: Stamp = 0  # As for `SetRadio`.


class SetRadio(Request, tag="set_radio"):
    administrator_key: Key
    name: Name
    roster_name: Name | None = None
    channels: Channels | None = None
    previous_stamp: Stamp = 0  # The `stamp` of this radio's last change, through any node.


class RevokeRadio(Request, tag="revoke_radio"):
    administrator_key: Key
    name: Name
    revoked_addresses: tuple[Address, ...] = ()  # Revoked earlier.


RosterRequest = AddRadio | SetRadio | RevokeRadio

NodeRequest = (
    GetInfo
    | ListNodes
    | GetNode
    | SetPosition
    | SetTelemetry
    | SetStatus
    | SetDisplayName
    | SetEmergency
    | ClearEmergency
    | SetPlace
    | DeletePlace
    | ListPlaces
    | ReleaseCell
    | GetCellState
    | SendMessage
    | GetSentMessage
    | ListSentMessages
    | ReadInbox
    | Subscribe
    | ExportDatabase
    | GetRoster
    | ValidateAddition
    | RosterRequest
)

DrillAction = Literal["stop", "kill", "start", "partition", "heal"]


class GetStatus(Request, tag="get_status"):
    pass


class RunDrill(Request, tag="run_drill"):
    action: DrillAction
    nodes: tuple[Name, ...] = ()


class ProvisionRadio(Request, tag="provision_radio"):
    name: Name
    position: Position
    kind: RadioKind = "handheld"
    channels: Channels | None = None
    min_address: Annotated[int, Meta(ge=0)] = 0  # Those below it are in use.
    is_catching_up: bool = False  # The node from which `min_address` is.


ControlRequest = GetStatus | RunDrill | ProvisionRadio


class Error(Struct):
    code: Literal["invalid_request", "refused", "unavailable"]
    message: str


class Response(Struct, omit_defaults=True):
    """Exactly one field is present."""

    result: Raw = Raw()
    error: Error | None = None
