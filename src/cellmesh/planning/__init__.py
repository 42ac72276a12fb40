"""Experiments made of many runs: coverage, sites, comparisons and the capacity search.

`cellmesh coverage` computes the links with all nodes running and no event applied. It samples
at least once a minute, so only a shorter outage can go unseen. Its JSON has:

- `format_version`, `seeds`, `elevation_file`, `sample_count`: The version is 2. The file is `null`
  on flat ground. A sample is one time under one seed.
- `radios`: `name`, `no_repeater_share`, `one_repeater_share`, `disconnected_share`,
  `median_repeater_count`, `sole_repeater`.
- `repeaters`: `name`, `mean_radio_count`, `mean_sole_radio_count`, `mean_cut_off_count`,
  `max_cut_off_count`, `cut_off_radios`, `disconnected_share`, `ranks` (by seed).
- `repeater_links`: `first`, `second`, `distance_m`, `margin_db`, `worst_margin_db` (both `null` if
  blocked), `linked_share`, `source`, `is_backbone`.

`cellmesh sites` takes the highest points of about 400 squares, up to 1 km beyond the nodes.

Sites are chosen one at a time, by their gain over the radios' positions in time. A radio in the
main group counts 1, its first repeater 1 more, and its second 0.1. A site that cannot reach the
main group gains nothing, so two sites that help only together are not found. The ranges are those
of `cellmesh coverage`'s five seeds, which the choice does not see.

Its `results.json` has `sites`, `shortfalls` with the counts by seed, and each run's summary.

`cellmesh compare` and `cellmesh capacity`:

Both write `table.txt`, `chart.png` and `results.json`. The last has `format_version` 1 and a list
`cases`: each run's `summary.json` with its `variant` and `options`. Histories are not kept;
`cellmesh run --in-process --protocol NAME --option KEY=VALUE ...` repeats a case with the same
`history_sha256`. The exit status is that of `cellmesh run`, and the baselines' violations do not
affect it.

- `DELIVERED` is `intended_delivery_ratio`, which counts every addressed recipient. The first
  conclusion is the largest size at which it is 99% or more for some variant. A size has a second
  row if that is not the variant with the best delay and staleness.
- A size is within the limits if one variant delivers 99% of messages between connected nodes
  within 60 s and keeps position staleness p95 within 120 s. Each figure is the worst seed's;
  a seed without samples is left out. The capacity is the largest such size; smaller
  sizes that miss are named. `WITHIN` says `connected only` if `DELIVERED` is under 99%, and `no
  samples` if the run was too short, or its radios too far apart, to measure; that size does not
  pass.
- The 60 s promise holds at a size if no position, telemetry or status copy is more than 60 s stale
  on any seed (`MAX STALENESS`).
- Sizes are tried in ascending order, until all of a protocol's variants exceed 120 s at two sizes
  in a row. The default sizes are about a quarter apart; `--radios` narrows a result.
"""
