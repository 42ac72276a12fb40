"""A simulated LoRa mesh of replicated cells."""
