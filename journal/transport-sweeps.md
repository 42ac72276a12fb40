# Sweeps of the transport on several machines

**Question:** what does each of crew reports, zone coverage, message direction and the price of liveness gain by itself,
on three seeds, and does the cheaper liveness cause false gone reports? One 640-node hour takes 12 minutes of a core, and a
sweep is about 100 of them, so one machine cannot answer that in a day's work. Each sweep used 8-core machines, one run to a core.

**Question for the release:** do the slow tests, 12 random streams, 10,000 seeds of the fault search and the 36 reference runs pass on the final
code? Together they take about 60 core-hours.
