"""A mesh in wall-clock time.

The launcher routes between one channel process and the agents. Each agent is the parent of a set
of node processes on one machine. Each node process serves the node API on its own socket.
"""
