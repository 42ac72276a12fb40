"""The visits in progress: which ones start, and which of their owners report in each slot."""

from alternatives.rooted.access.polling import MAX_ATTEMPT_COUNT, Polling
from alternatives.rooted.access.reporters import Candidate, Reporter, get_point
from alternatives.rooted.access.slot_plan import SlotPlan
from alternatives.rooted.access.visits import Site, Visit, propose_visits
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_small_mesh
from alternatives.rooted.replication.state import NodeState

MAX_VISIT_COUNT = 8
MAX_VISIT_ROUNDS = 4
MIN_MERIT_SHARE = 0.4  # Of the best proposal's merit: a lesser visit does not start.
MIN_MEMBER_SHARE = 0.7  # A proposal is dropped if other visits take the rest of its members.
MAX_POLL_COST = 6
MEMBERS_PER_POLL_COST = 35  # A smaller mesh can better afford a poll for few reports.
POWER_RATIO = 10**0.8  # Of a report to the others of its slot.
ROOT_DISTANCE_FACTOR = 0.6
# In a small mesh, failures and polls cost more than sharing slots gains.
SMALL_POWER_RATIO = 200
SMALL_ROOT_DISTANCE_FACTOR = 0.1
INAUDIBLE_DISTANCE_FACTOR = 2
MIN_AUDIBLE_MARGIN_DB = 5
SITE_TIMEOUT_US = 650 * SECOND_US


class Visiting:
    def __init__(self, state: NodeState, polling: Polling) -> None:
        self._state = state
        self._polling = polling
        self._is_small = is_small_mesh(state.context.network)
        self._visits: list[Visit] = []  # Those with owners that are still to be invited.
        self._proposals: list[Visit] = []
        self._own_visit: Visit | None = None  # The root's own, if its invitations are all sent.
        self.own_size_bytes = 0.0  # Of this round's reports to the root itself.

    def list_waiting_reporters(self) -> set[Reporter]:
        return {each.reporter for visit in self._visits for each in visit.waiting}

    def take_ended_visits(self) -> list[Visit]:
        """Return the visits whose reports have all arrived or failed."""
        visits = [*self._polling.close_polls(), *filter(None, [self._own_visit])]
        self._own_visit, self.own_size_bytes = None, 0
        return visits

    def begin_round(self, known: list[Candidate], min_age_us: float, now_us: int) -> None:
        waiting = self.list_waiting_reporters()
        free = [
            each
            for each in known
            if each.reporter.invited_us is None
            and not (each.needs_summons or each.reporter in waiting)
        ]
        busy = {visit.site.address for visit in self._visits}
        busy.update(address for address, each in self._polling.collectors.items() if each.visit)
        visits = propose_visits(self._list_sites(now_us), free, min_age_us)
        visits = [visit for visit in visits if visit.site.address not in busy]
        self._proposals = [
            each for each in visits if each.merit >= MIN_MERIT_SHARE * visits[0].merit
        ]

    @property
    def can_start_visit(self) -> bool:
        return bool(self._proposals) and len(self._visits) < MAX_VISIT_COUNT

    def fill_slot(self, now_us: int) -> list[int]:
        """Serve the running visits, and start others where they fit."""
        plan = SlotPlan(SMALL_POWER_RATIO if self._is_small else POWER_RATIO)
        outcomes = [self._invite_member(visit, plan, now_us) for visit in self._visits]
        is_blocked = not all(outcomes)
        for visit in list(self._proposals):
            if not self.can_start_visit:
                break
            if self._keep_free_members(visit):
                if visit.waiting and not self._invite_member(visit, plan, now_us):
                    if is_blocked:
                        continue
                    is_blocked = True  # One may start without a slot, or neighbours starve it.
                self._visits.append(visit)
            self._proposals.remove(visit)
        self._close_visits(now_us)
        return plan.addresses

    def end_round(self, now_us: int) -> None:
        for visit in self._visits:
            visit.round_count += 1
            # The root's own visit needs no poll, so each round chooses its members afresh.
            if visit.round_count >= MAX_VISIT_ROUNDS or not visit.site.poll_cost:
                visit.waiting = []
        self._close_visits(now_us)

    def _keep_free_members(self, proposal: Visit) -> bool:
        """Return whether other visits have left enough of them."""
        taken, member_count = self.list_waiting_reporters(), len(proposal.waiting)
        proposal.waiting = [
            each
            for each in proposal.waiting
            if each.reporter.invited_us is None and each.reporter not in taken
        ]
        return len(proposal.waiting) >= MIN_MEMBER_SHARE * member_count

    def _invite_member(self, visit: Visit, plan: SlotPlan, now_us: int) -> bool:
        for index, member in enumerate(visit.waiting):
            if plan.add_report(member, visit.site):
                del visit.waiting[index]
                member.reporter.invited_us = now_us
                visit.invited.append(member.reporter)
                self.own_size_bytes += 0 if visit.site.poll_cost else member.reporter.size_bytes
                return True
        return False

    def _close_visits(self, now_us: int) -> None:
        for visit in [each for each in self._visits if not each.waiting]:
            self._visits.remove(visit)
            if visit.site.poll_cost:
                collector = self._polling.collectors[visit.site.address]
                collector.visit, collector.due_us = visit, collector.due_us or now_us
            else:
                self._own_visit = visit

    def _list_sites(self, now_us: int) -> list[Site]:
        state, context = self._state, self._state.context
        own_point = get_point(state, context.address) or (0, 0)
        factor = SMALL_ROOT_DISTANCE_FACTOR if self._is_small else ROOT_DISTANCE_FACTOR
        poll_cost = min(MAX_POLL_COST, len(context.network.roster) / MEMBERS_PER_POLL_COST)
        sites = [Site(context.address, own_point, factor, 0)]
        for address, collector in self._polling.collectors.items():
            is_recent = state.replica.heard_us[address] > now_us - SITE_TIMEOUT_US
            is_responsive = is_recent and collector.attempt_count < MAX_ATTEMPT_COUNT
            if is_responsive and state.replica.is_alive(address):
                neighbour = state.neighbours.table.get(address)
                is_audible = neighbour is not None and neighbour.margin_db >= MIN_AUDIBLE_MARGIN_DB
                factor = 1 if is_audible else INAUDIBLE_DISTANCE_FACTOR
                sites.append(
                    Site(address, get_point(state, address) or own_point, factor, poll_cost)
                )
        return sites
