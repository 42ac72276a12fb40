"""The seeded fault search: random small meshes under random faults, checked in process."""
