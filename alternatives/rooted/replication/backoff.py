"""A random delay for a frame that an unknown number of neighbours may all be about to send."""

import math

from alternatives.rooted.context import NodeContext


def draw_crowd_delay_us(context: NodeContext, crowd_size: int, window_s: float) -> int:
    """Return a delay whose density grows by a factor of `crowd_size` over `window_s`.

    The earliest of any number of contenders is then well ahead of the second (RFC 5401, 3.2.2).
    """
    ratio = crowd_size + 2
    share = math.log(1 + context.rng.random() * (ratio - 1), ratio)
    return context.scale_delay_us(share * window_s)
