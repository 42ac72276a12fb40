"""The coordinator's page: an HTTP server in front of one node."""
