"""The `cellmesh` command."""
