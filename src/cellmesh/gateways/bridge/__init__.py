"""What the gateways to a TAK server and to an MQTT broker share: both outlast outages."""
