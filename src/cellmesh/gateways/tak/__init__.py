"""A client of a TAK server. It needs the extra `tak`."""
