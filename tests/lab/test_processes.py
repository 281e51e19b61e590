"""The programs that the bench starts."""

import sys
from contextlib import closing

from draftcell.lab.cluster.processes import Children


def test_a_repair_that_comes_after_a_kill_is_passed_over(tmp_path):
    with closing(Children(tmp_path)) as children:
        server = children.start("server", sys.executable, "-c", "input()")
        server.kill()
        server.reap()
        server.tell(b"repair")
        assert not server.running
