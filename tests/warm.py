"""Lets tests that begin alike share the warm-up of a simulated fleet.

A fleet is full of closures and generators, so only a fork can copy it. The rest of each test runs in a child process,
on the very state that a warm-up of its own would have given, and the parent reports the child's verdict.
"""

import gc
import os
import signal

import pytest
from msgspec import Struct

PASSED = "passed"
KEPT = 8  # fleets

_fleets = {}


class Running(Struct):
    item: pytest.Item | None = None
    verdict_to: int | None = None  # a pipe, in a child


_running = Running()


class Verdict(BaseException):
    """Ends the parent's part of a test."""


def shared(make, *arguments, **keys):
    """What `make` returns, made once for all tests. Call it in a test's body, with none of the code patched."""
    assert "monkeypatch" not in _running.item.fixturenames, "a patch could change the warm-up"
    key = make, repr((arguments, sorted(keys.items())))
    _fleets[key] = fleet = _fleets.pop(key) if key in _fleets else make(*arguments, **keys)
    if len(_fleets) > KEPT:
        del _fleets[next(iter(_fleets))]
    reading, writing = os.pipe()
    if not (child := os.fork()):
        gc.freeze()  # or a collection would copy every page
        _running.verdict_to = writing
        _fleets.clear()
        return fleet
    os.close(writing)
    try:
        with os.fdopen(reading) as pipe:
            raise Verdict(pipe.read() or "the test's process died")
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem):
    _running.item = pyfuncitem
    try:
        result = yield
    except Verdict as verdict:
        result, said = True, str(verdict)
    except BaseException:
        if _running.verdict_to is None:
            raise
        said = str(pyfuncitem.repr_failure(pytest.ExceptionInfo.from_current()))
    else:
        said = PASSED
    finally:
        _running.item = None
    if _running.verdict_to is not None:
        with os.fdopen(_running.verdict_to, "w") as pipe:
            pipe.write(said)
        os._exit(0)
    if said != PASSED:
        pytest.fail(said, pytrace=False)
    return result
