"""The seeded fault search: random meshes under random faults, checked in process."""
