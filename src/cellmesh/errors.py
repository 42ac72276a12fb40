"""The error that every command reports with exit status 2."""


class InputError(Exception):
    """Invalid user input. The message names the file, line and cause where they apply."""
