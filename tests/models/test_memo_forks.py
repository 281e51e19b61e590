"""Simulated fleets are copied by a fork, while a memo's timer may be at work in another thread."""

import subprocess
import sys

PROGRAM = """
import os, signal, threading, time
from draftcell.models import memo

class SlowTimer(threading.Timer):
    def start(self):
        turning.set()
        time.sleep(0.2)
        super().start()

turning, memo.Timer, lengths = threading.Event(), SlowTimer, memo.Memo(len, 1)
threading.Thread(target=lengths, args=["one"]).start()
turning.wait()
if not os.fork():
    signal.alarm(30)
    print(lengths("three"), flush=True)
    os._exit(0)
os.wait()
"""


def test_a_process_that_is_forked_during_a_turn_can_use_the_memo():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "5\n"
