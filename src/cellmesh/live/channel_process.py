"""The channel process: a `RequestScheduler` driven by the wall clock."""

import asyncio
import socket

from cellmesh.channel.medium import Medium
from cellmesh.live.clock import MeshClock, MeshTimer
from cellmesh.live.link import Link
from cellmesh.live.messages import ChannelReport, Message
from cellmesh.live.request_scheduler import RequestScheduler

REPORT_INTERVAL_S = 1.0


async def run_channel(medium: Medium, clock: MeshClock, launcher_socket: socket.socket) -> None:
    def resolve_results() -> None:
        scheduler.resolve_results(clock.read_us())
        timer.set_deadline(scheduler.next_result_us)

    def handle_message(message: Message) -> None:
        scheduler.handle_message(clock.read_us(), message)
        timer.set_deadline(scheduler.next_result_us)

    medium.propagation.load_terrain()
    link = Link(handle_message)
    scheduler = RequestScheduler(medium, link.send_droppable_message)
    timer = MeshTimer(clock, resolve_results)
    await link.open(launcher_socket)
    while not link.closed.is_set():
        link.send_droppable_message(ChannelReport(scheduler.counts))
        await asyncio.sleep(REPORT_INTERVAL_S)
