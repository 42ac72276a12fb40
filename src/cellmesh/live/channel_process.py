"""The channel process: a `RequestScheduler` driven by the wall clock."""

import asyncio
import socket

from cellmesh.channel.medium import Medium
from cellmesh.live.clock import MeshClock, MeshTimer
from cellmesh.live.link import Link
from cellmesh.live.messages import ChannelReport, Message
from cellmesh.live.request_scheduler import RequestScheduler

# A result waits this long, in real time, for earlier requests that are still in transit.
HOLD_TIME_S = 0.002
REPORT_INTERVAL_S = 1.0


async def run_channel(medium: Medium, clock: MeshClock, launcher_socket: socket.socket) -> None:
    hold_time_us = clock.to_mesh_duration_us(HOLD_TIME_S)

    def update_timer() -> None:
        result_us = scheduler.next_result_us
        timer.set_deadline(None if result_us is None else result_us + hold_time_us)

    def resolve_results() -> None:
        scheduler.resolve_results(clock.read_us() - hold_time_us)
        update_timer()

    def handle_message(message: Message) -> None:
        scheduler.handle_message(clock.read_us(), message)
        update_timer()

    link = Link(handle_message)
    scheduler = RequestScheduler(medium, link.send_droppable_message)
    timer = MeshTimer(clock, resolve_results)
    await link.open(launcher_socket)
    while not link.closed.is_set():
        link.send_droppable_message(ChannelReport(scheduler.counts))
        await asyncio.sleep(REPORT_INTERVAL_S)
