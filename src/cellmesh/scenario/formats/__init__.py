"""Readers of the file formats that users bring. Each yields a `Table`."""
