"""Recording, storing and loading the history. docs/history-format.md specifies the files."""
