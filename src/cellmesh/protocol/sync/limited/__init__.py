"""What nodes send where a duty cycle limit spaces their turns by more than a lap.

The channel is then idle, and each node's airtime is scarce. See journal/limited-sweep.md.
"""
