"""Looking for text in all that an object can reach."""

import gc
from array import array
from collections import deque
from contextlib import suppress
from types import FunctionType, ModuleType

import numpy as np
import pytest
from msgspec import Struct

from draftcell.models import memo


@pytest.fixture
def brief_memos(monkeypatch):
    monkeypatch.setattr(memo, "TURN_S", 0.05)
    memo.digest._turn()


def outside_the_package(each):
    """Other libraries' objects lead to the event loop, and so to the test's own variables."""
    return type(each).__module__.partition(".")[0] not in (
        "draftcell",
        "builtins",
        "collections",
        "functools",
        "array",
        "numpy",
    )


def holders(root, text="", tokens=(), beyond=lambda each: False):
    """The path to each object that has the text, or that run of tokens. It follows none that is `beyond`."""
    needles = [needle for needle in (text.encode(), array("I", tokens).tobytes()) if needle]
    seen, queue, found = {id(root): root}, deque([(root, type(root).__name__)]), []
    while queue:
        each, path = queue.popleft()
        if any(needle in data for data in _as_bytes(each) for needle in needles):
            found.append(path)
        for name, inner in _inside(each):
            if id(inner) not in seen and not (isinstance(inner, type | ModuleType) or beyond(inner)):
                seen[id(inner)] = inner
                queue.append((inner, f"{path}.{name}"))
    return found


def _as_bytes(each):
    if isinstance(each, str):
        yield each.encode(errors="replace")
    elif isinstance(each, bytes | bytearray | array):
        yield bytes(each)
    elif isinstance(each, np.ndarray) and each.dtype.kind in "iu":
        yield each.astype("<u4").tobytes()
    elif isinstance(each, list | tuple):
        with suppress(TypeError, OverflowError):
            yield array("I", each).tobytes()


def _inside(each):
    if isinstance(each, Struct):
        return [(name, getattr(each, name)) for name in each.__struct_fields__]
    if isinstance(each, FunctionType):  # and not its module's globals
        return [(each.__name__, inner) for inner in (each.__closure__, each.__defaults__)]
    named = list(vars(each).items()) if hasattr(each, "__dict__") else []
    return named + [(type(inner).__name__, inner) for inner in gc.get_referents(each)]
