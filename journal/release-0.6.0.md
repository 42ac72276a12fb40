# The release check of 0.6.0

## Questions for more machines

1. Which slow tests fail, and which default fault tests fail on six other random streams? That is about 20 core-hours, and the one machine is busy with live tests.
2. Does the audit pass at 640 nodes? It needs 32 idle cores for 20 minutes.
3. On the final code: the reference scenarios on three seeds, the slow tests and the fault search at every size.
