"""Work on a folder's threads. A server that had lost one would look sound, and save or delete nothing."""

import asyncio
from collections.abc import Callable


def watched(loop: asyncio.AbstractEventLoop, work: Callable[[], object]) -> Callable[[], None]:
    """What it raises is raised on the loop, which stops a server."""

    def fail(error: Exception) -> None:
        raise error

    def run() -> None:
        try:
            work()
        except Exception as error:
            if not loop.is_closed():
                loop.call_soon_threadsafe(fail, error)

    return run
