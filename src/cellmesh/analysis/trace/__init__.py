"""The frames that carried one message or one owner's row, and what became of each."""
