"""One node on MeshCore's KISS serial modem, and an emulator of it. See docs/serial-modem.md."""
