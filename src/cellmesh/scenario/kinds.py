"""The words by which files name a node's kind."""

from cellmesh.scenario.model import NodeKind

KIND_COLUMN_SYNONYMS = ("type", "role")

# Everyday words, then the values of Meshtastic's `Config.DeviceConfig.Role`.
_SYNONYMS = {
    NodeKind.HANDHELD: (
        *("portable", "radio", "hand_held"),
        *("client", "client_mute", "client_hidden", "tracker", "lost_and_found"),
        *("tak", "tak_tracker"),
    ),
    NodeKind.VEHICLE: ("truck", "car", "engine", "mobile"),
    NodeKind.BASE: ("base_station", "station", "fixed", "client_base", "sensor"),
    NodeKind.REPEATER: ("relay", "router", "router_client", "router_late"),
}
KINDS = {word: kind for kind, words in _SYNONYMS.items() for word in (kind.value, *words)}
