# Telling a user that the host is too slow

## Problem

On a busy machine a live mesh loses frames that the radio model would deliver, and messages stay missing. The only
sign was `transmission_counts` in `cellmesh nodes --json`, which is cumulative and has no threshold.

## Options

| Signal | Result |
|---|---|
| The share of shifted or dropped transmissions, in windows of 500 frames | Simple. It is silent when nodes are so late that they skip their slots, and a 32-node mesh needs 5 minutes for a window. |
| The load average | It says nothing about a slow disk, a container's quota or `--speed`. Not built. |
| That share in windows of 10 s, and the share of nodes that ran over 1 s late (kept) | A node reports a stall at most every 2 s, so an overload adds little traffic. |

A warning needs two consecutive windows, because a frozen process that wakes affects one.

**Wrong guess: 10% of the transmissions, and 30 s for the recovery.** On `thousand`, beside other work at a load of 25
to 64 on 32 cores, it warned four times in 8 minutes, once at 12%. An idle machine shifts up to 8%. The limit
is now 20%, and the recovery takes a minute. Neither limit is derived from a measured loss of deliveries.
