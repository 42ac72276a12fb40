"""The reconstructed run, which all checks and metrics share."""

from functools import partial

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.parallel import start_call
from cellmesh.analysis.truth.connectivity import Connectivity
from cellmesh.analysis.truth.disks import DiskLineage
from cellmesh.analysis.truth.identities import Identities
from cellmesh.analysis.truth.lifecycle import Lifecycle
from cellmesh.analysis.truth.messages import MessageLedger
from cellmesh.analysis.truth.outages import Outages
from cellmesh.analysis.truth.roster import RosterHistory
from cellmesh.analysis.truth.sessions import index_sessions
from cellmesh.analysis.truth.versions import VersionIndex
from cellmesh.channel.propagation import Propagation


class Run:
    def __init__(self, history: History, job_count: int = 1) -> None:
        self.history = history
        self.node_names = [node.name for node in history.scenario.nodes]
        self.propagation = Propagation(history.scenario)
        self.lifecycle = Lifecycle(history)
        self.disks = DiskLineage(history)
        self.identities = Identities(history, self.disks)
        self.sessions = index_sessions(history)
        self.roster = RosterHistory(history)
        arguments = (history, self.lifecycle, self.propagation, self.roster.revoked_us)
        with start_call(partial(Connectivity, *arguments), job_count) as get_connectivity:
            self.outages = Outages(history)
            self.versions = VersionIndex(history)
            self.ledger = MessageLedger(history, self.roster)
            self.connectivity = get_connectivity()
