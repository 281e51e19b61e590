"""An engine's shared memory may hold riders' text, so it ends with the engine."""

import sys
from pathlib import Path
from threading import Event

import pytest

from draftcell.models.plugin.child import Child, Program

ENGINE = """
import sys
from multiprocessing.connection import Connection
from multiprocessing.shared_memory import SharedMemory

memory, server = SharedMemory(create=True, size=4096), Connection(int(sys.argv[1]))
server.send_bytes(memory.name.encode())
import time; time.sleep(600)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux has /dev/shm")
def test_it_is_deleted_when_the_engine_is_killed():
    child = Child(Program(ENGINE, Event(), (sys.executable, "-c")), b"")
    path = Path("/dev/shm", child.loaded().decode())
    assert path.exists()
    child.close()
    assert not path.exists()
