"""The radio channel: airtime, mobility, propagation and reception. It never reads a payload."""
