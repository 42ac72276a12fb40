"""A Meshtastic TCP device in front of one node."""
