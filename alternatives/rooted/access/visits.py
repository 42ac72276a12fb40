"""A visit invites the owners around one repeater to report, and ends with that repeater's poll.

Visits that are far apart run together and share their slots.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from alternatives.rooted.access.reporters import Candidate, Point, Reporter

MAX_MEMBER_COUNT = 26
MIN_DISTANCE_M = 300
# An owner can join the visit of a repeater that is at most this much farther than its nearest.
DETOUR_FACTOR = 1.4
DETOUR_M = 1000
SOURCE_FACTOR = 0.8  # Scales the distance to the repeater that last received the owner.
FAILED_SOURCE_FACTOR = 40


class Site(NamedTuple):
    address: int
    point: Point
    distance_factor: float  # Below 1 for a repeater that is cheap to poll.
    poll_cost: float  # The fixed cost of its poll, in reports; 0 for the root.


@dataclass(slots=True, eq=False)
class Visit:
    site: Site
    merit: float
    waiting: list[Candidate]
    invited: list[Reporter] = field(default_factory=list)
    round_count: int = 0

    def list_pending_reporters(self) -> list[Reporter]:
        return [each for each in self.invited if each.invited_us is not None]


def propose_visits(sites: list[Site], candidates: list[Candidate], least_us: float) -> list[Visit]:
    """Return a visit for each site with urgent owners, the best first. They may share members."""
    columns = {site.address: index for index, site in enumerate(sites)}
    own_urgencies_us = {
        each.reporter.address: each.urgency_us * (each.age_us >= least_us)
        for each in candidates
        if each.reporter.address in columns
    }
    members = [
        each
        for each in candidates
        if each.age_us >= least_us and each.reporter.address not in columns
    ]
    members.sort(key=lambda each: -each.urgency_us)
    points_m = np.array([each.point or (0, 0) for each in members]).reshape(-1, 1, 2)
    distances_m = np.sqrt(((points_m - np.array([site.point for site in sites])) ** 2).sum(axis=2))
    distances_m = np.maximum(distances_m, MIN_DISTANCE_M)
    for row, member in zip(distances_m, members, strict=True):
        reporter = member.reporter
        if member.point is None:
            row[:] = 10 * MIN_DISTANCE_M
        if reporter.source in columns:
            row[columns[reporter.source]] *= SOURCE_FACTOR if member.point else 0.4
        if reporter.failed_source in columns:
            row[columns[reporter.failed_source]] *= FAILED_SOURCE_FACTOR
    distances_m *= np.array([site.distance_factor for site in sites])
    detours_m = DETOUR_M * np.array(
        [min(3, each.age_us / max(least_us, 1) / 1.5) ** 2 for each in members]
    ).clip(1).reshape(-1, 1)
    is_near = distances_m <= DETOUR_FACTOR * distances_m.min(axis=1, keepdims=True) + detours_m
    visits = []
    for site, column in zip(sites, is_near.T, strict=True):
        chosen = [members[index] for index in np.flatnonzero(column)[:MAX_MEMBER_COUNT]]
        own_us = own_urgencies_us.get(site.address, 0)
        if chosen or own_us:
            gain = own_us**2 + sum(each.urgency_us**2 for each in chosen)
            merit = gain / (len(chosen) + site.poll_cost)
            if site.poll_cost:
                chosen.sort(key=lambda each: each.reporter.address)
            visits.append(Visit(site, merit, chosen))
    return sorted(visits, key=lambda visit: -visit.merit)
