"""The checks of the promises. Each adds what it finds to a `ViolationLog`."""
