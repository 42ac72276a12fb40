"""A client of an MQTT 5 broker. It needs the extra `mqtt`."""
