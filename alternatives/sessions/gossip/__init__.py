"""What is sent: the reports and messages of radios, the turns of relays, and repair."""
