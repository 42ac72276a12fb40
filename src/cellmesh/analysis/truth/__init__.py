"""What happened in a run, reconstructed from its history and the channel model."""
