# Repair in dense meshes

**Problem.** `millbrook` seed 3 ended with two deliveries missing, and its slowest deliveries took 220 to 380 s. Catch-up after an absence had a p99 of 700 to 970 s.

**Method.** Every frame's items and every change of a radio's known differences were logged, and the slowest deliveries were read one by one.

## What the traces showed

| Finding | Evidence |
|---|---|
| Peers destroyed each other's frames | 27% of `millbrook`'s 3,874 peer frames reached no node. Of a crew's, two in three overlapped one of the same crew. A frame alone reaches 80% of the peers |
| A false match erased a known difference | `crew27-4` found its missing messages twice, and twice a 5-bit hash matched by chance before a request got through |
| A partial answer erased it too | A returned radio then waited 100 to 200 s for the next summary of an old range, several times over |
| Hundreds of radios sent filters to a relay that lacked records | After a repeater's wipe or a heal. A hash does not say which side lacks |
| A chain of missing headers took one round trip for each hole | Requests for headers are three quarters of all requests for mail |
| A message that only radios overheard waited for a random sweep | `settle`: sent 3 s before the partition, found 950 s later. Its 397 deliveries were that run's p99 |
