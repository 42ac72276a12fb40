"""Who may transmit when: the slot grid, the choice of relays, their turns and the duty cycle."""
