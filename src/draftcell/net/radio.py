"""TCP's options for a link that crosses a radio. See journal/blackouts.md."""

import socket
from contextlib import suppress

# Linux's numbers, which `socket` does not name. The second came with Linux 6.15, and 1 s is the least that it takes.
TCP_THIN_LINEAR_TIMEOUTS, TCP_RTO_MAX_MS = 16, 44
OPTIONS = {TCP_THIN_LINEAR_TIMEOUTS: 1, TCP_RTO_MAX_MS: 1000}


def retry_often(connection: socket.socket) -> None:
    """TCP doubles its wait at each loss, so a link may stay silent for as long again as a blackout lasted.

    A listener's connections inherit this.
    """
    for option, value in OPTIONS.items():
        with suppress(OSError):  # an older kernel, whose phones come back by dialling
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
