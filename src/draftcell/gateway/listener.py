"""A listener that accepts every caller who is waiting."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from typing import Any

from draftcell.errors import UserError
from draftcell.net.gate import listening_socket
from draftcell.protocol.limits import HELLO_WITHIN_S

BACKLOG = 1024


@contextlib.asynccontextmanager
async def listen(
    serve: Callable[[], asyncio.Protocol], host: str, port: int, tls: ssl.SSLContext | None
) -> AsyncIterator[int]:
    """Gives the port. uvloop accepts one caller in each turn of the loop, and a busy gateway's turns are long.

    So each caller that it accepts brings in those behind it. A lack of files is left to uvloop, which sheds callers.
    """
    loop, within_s = asyncio.get_running_loop(), HELLO_WITHIN_S if tls else None
    opening: set[asyncio.Task[None]] = set()

    async def adopt(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):  # the caller hung up, or failed its TLS handshake
            await loop.connect_accepted_socket(serve, connection, ssl=tls, ssl_handshake_timeout=within_s)

    def serve_all() -> asyncio.Protocol:
        for queue in queues:
            with contextlib.suppress(OSError):  # nobody else waits, or no file is left
                for _ in range(BACKLOG):
                    opening.add(task := loop.create_task(adopt(queue.accept()[0])))
                    task.add_done_callback(opening.discard)
        return serve()

    # The loop's own socket for :: would take no caller with an IPv4 address.
    where: dict[str, Any] = {"sock": listening_socket(host, port)} if host == "::" else {"host": host, "port": port}
    try:
        server = await loop.create_server(
            serve_all, **where, backlog=BACKLOG, ssl=tls, ssl_handshake_timeout=within_s, start_serving=False
        )
    except OSError as error:
        raise UserError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    with contextlib.closing(server), contextlib.ExitStack() as copies:
        queues = [copies.enter_context(listening.dup()) for listening in server.sockets]
        await server.start_serving()
        yield queues[0].getsockname()[1]
