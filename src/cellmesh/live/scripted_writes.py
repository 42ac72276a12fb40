"""The scenario's writes at one node, in order."""

from collections import deque
from collections.abc import Callable

from cellmesh.live.clock import MeshTimer
from cellmesh.live.messages import Message, ScriptedWrite, ScriptedWriteHandled
from cellmesh.live.node_api import NodeApi
from cellmesh.live.node_driver import NodeDriver
from cellmesh.node.writes import RosterWrite
from cellmesh.protocol.roster_interface import RosterNode

RETRY_INTERVAL_US = 1_000_000


class ScriptedWriteQueue:
    """A roster change waits until the booted node has a mesh clock, before which it sends nothing.

    Later writes wait behind it, because the node stores only the id of the last one.
    """

    def __init__(
        self, api: NodeApi, driver: NodeDriver, send_message: Callable[[Message], None]
    ) -> None:
        self._api = api
        self._driver = driver
        self._send_message = send_message
        self._messages: deque[ScriptedWrite] = deque()
        self._timer = MeshTimer(driver.clock, self._submit_writes)

    def add_write(self, message: ScriptedWrite) -> None:
        self._messages.append(message)
        self._submit_writes()

    def _submit_writes(self) -> None:
        api = self._api
        while self._messages:
            if isinstance(self._messages[0].write, RosterWrite) and self._lacks_clock():
                self._timer.set_deadline(self._driver.clock.read_us() + RETRY_INTERVAL_US)
                return
            message = self._messages.popleft()
            write, write_id = message.write, message.write_id
            if not (write_id and api.is_write_obsolete(write, write_id, message.is_repeated)):
                api.submit_workload_write(write, write_id)
            self._send_message(ScriptedWriteHandled(write_id))

    def _lacks_clock(self) -> bool:
        node = self._driver.host.node
        return isinstance(node, RosterNode) and not node.view_roster(0).has_clock
