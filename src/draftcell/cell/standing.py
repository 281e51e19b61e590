"""What a running server has been told or has found out, and keeps on no disk."""

from typing import NamedTuple


class ServerStanding(NamedTuple):
    """It lasts as long as the server runs, so a worker gets that of the one before it."""

    draining: bool = False
    emptied: bool = False  # it has deleted its sessions, and takes no more
    piloted: bool = False  # its model has been a pilot's
