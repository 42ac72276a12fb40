"""The wire format: frame structures, their bit coding, and authenticated encryption."""
