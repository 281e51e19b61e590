"""A server with several worker processes, for a hub whose cells are too much for one core.

Each worker is a whole `Node`, with the server's name and some of its cells. The *parent* is the process that was
started. It holds no cell, and has what the workers share: the verifier, the three ports and the top of the data folder.
"""

WORKER = f"{__name__}.worker"
DAMAGED = 74  # the exit status of a worker that must start again on what is sound
