# What each transport rule gains

**Question for a cluster:** which rules of `sync/` and `access/` can go? Each of 35 rules is switched off alone, and that build runs a valley,
an overload, three canyons, three handheld chains, a crew and the protocol's tests. That is 35 core-hours, or over an hour of a whole 32-core machine.
