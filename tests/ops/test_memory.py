"""A server that runs for months gives back what its past epochs held."""

import subprocess
import sys

SCRIPT = """
import asyncio, gc, weakref
from draftcell.server import process

class Service:
    pass

async def main():
    process.COLLECT_EVERY_S = 0.01
    process.tune_interpreter()
    for epoch in range(3):
        service, gone = Service(), asyncio.Event()
        service.itself = service
        weakref.finalize(service, gone.set)
        gc.collect()  # it has lived long
        del service
        await asyncio.wait_for(gone.wait(), 20)

asyncio.run(main())
"""


def test_a_cycle_that_lived_long_is_freed_with_no_further_allocation():
    """In a process of its own, since it changes the interpreter's settings."""
    assert subprocess.run([sys.executable, "-c", SCRIPT]).returncode == 0
