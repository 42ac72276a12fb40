"""Messages and status writes, with a few heavy senders and one burst."""

import itertools
import random
from collections.abc import Sequence

from cellmesh.scenario.generation.texts import STATUSES, generate_text
from cellmesh.scenario.model import (
    BOOT_WINDOW_S,
    BROADCAST_CHANNEL,
    Action,
    Event,
    Message,
    Node,
    NodeKind,
    Settings,
)

FIRST_WRITE_S = 2 * BOOT_WINDOW_S
DIRECT_SHARE = 0.37
BURST_SHARE = 0.06  # Of all messages in a 75-minute run; a longer run has no larger burst.
BURST_REFERENCE_SPAN_S = 4380
BURST_DURATION_S = 120
SENDER_ZIPF_EXPONENT = 0.8
BROADCAST_CHANNEL_WEIGHT = 0.45  # Relative to each other channel of the sender.
STATUS_WRITES_PER_RADIO_HOUR = 0.27


def list_radio_indexes(nodes: Sequence[Node]) -> list[int]:
    return [index for index, node in enumerate(nodes) if node.kind is not NodeKind.REPEATER]


def get_write_span_s(settings: Settings) -> tuple[float, float]:
    return min(FIRST_WRITE_S, settings.duration_s / 2), settings.duration_s


def draw_time_s(rng: random.Random, start_s: float, end_s: float) -> float:
    return min(round(rng.uniform(start_s, end_s), 1), end_s)


def draw_channel(rng: random.Random, channels: Sequence[str]) -> str:
    weights = [BROADCAST_CHANNEL_WEIGHT if name == BROADCAST_CHANNEL else 1 for name in channels]
    return rng.choices(channels, weights)[0]


def generate_messages(
    rng: random.Random, nodes: Sequence[Node], settings: Settings, messages_per_hour: float
) -> tuple[Message, ...]:
    """The burst consists of direct messages, and starts in the middle of the measured period."""
    senders = list_radio_indexes(nodes)
    if len(senders) < 2:
        return ()
    rng.shuffle(senders)
    senders.sort(key=lambda index: nodes[index].name != "coordinator")
    cumulative_weights = list(
        itertools.accumulate(rank**-SENDER_ZIPF_EXPONENT for rank in range(1, len(senders) + 1))
    )
    start_s, end_s = get_write_span_s(settings)
    rate_per_s = messages_per_hour / 3600
    burst_count = round(rate_per_s * min(end_s - start_s, BURST_REFERENCE_SPAN_S) * BURST_SHARE)
    burst_start_s = (settings.warmup_s + end_s) / 2
    messages = []
    for number in range(round(rate_per_s * (end_s - start_s))):
        if number < burst_count:
            time_s = draw_time_s(rng, burst_start_s, min(burst_start_s + BURST_DURATION_S, end_s))
            sender = rng.choice(senders)
        else:
            time_s = draw_time_s(rng, start_s, end_s)
            (sender,) = rng.choices(senders, cum_weights=cumulative_weights)
        if number < burst_count or not nodes[sender].channels or rng.random() < DIRECT_SHARE:
            first, second = rng.sample(senders, 2)
            recipient = nodes[second if first == sender else first].name
        else:
            recipient = draw_channel(rng, nodes[sender].channels)
        messages.append(Message(time_s, sender, recipient, generate_text(rng)))
    return tuple(sorted(messages, key=lambda message: message.time_s))


def generate_status_writes(
    rng: random.Random, nodes: Sequence[Node], settings: Settings
) -> tuple[Event, ...]:
    radios = list_radio_indexes(nodes)
    start_s, end_s = get_write_span_s(settings)
    count = round(len(radios) * STATUS_WRITES_PER_RADIO_HOUR * (end_s - start_s) / 3600)
    times_s = sorted(draw_time_s(rng, start_s, end_s) for _ in range(count))
    return tuple(
        Event(time_s, Action.STATUS, (rng.choice(radios),), rng.choice(STATUSES))
        for time_s in times_s
    )
