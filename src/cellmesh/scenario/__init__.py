"""Scenario files: the data model, validation, the generator and the bundled examples."""
