"""A server that runs for months gives back what its past epochs and phones held."""

import gc
import subprocess
import sys

from simulated import Probe, running

from draftcell.engine.seating.connections import PhoneConnection

SCRIPT = """
import asyncio, gc, weakref
from draftcell.net import process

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


def test_a_phones_link_is_freed_as_it_closes_with_no_collection():
    def connections():
        return sum(isinstance(each, PhoneConnection) for each in gc.get_objects())

    sim = running(1)
    (cell,) = sim.primary().node.cells.values()
    cell.service.shares.binds = lambda phone: False  # as with no shaper
    gc.collect()
    gc.disable()
    try:
        before, probe = connections(), Probe(sim)
        sim.run_for(2)
        assert connections() == before + 1 and any(link.throttle for link in cell.links())
        probe.link.close()
        sim.run_for(2)
        assert connections() == before
    finally:
        gc.enable()
