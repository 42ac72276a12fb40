"""The incident log: what the gateway saw, its alarms, its exports and its replay."""
