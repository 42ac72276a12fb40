"""Running a scenario in virtual time, in one process or with a process for each node."""
