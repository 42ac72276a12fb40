"""A black-box audit of a live mesh. See docs/audit.md."""
