"""Experiments made of many runs: the protocol comparison and the capacity search."""
