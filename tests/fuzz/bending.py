"""Messages of the right shape with one value that no sound sender would give."""

from collections.abc import Iterator

import msgspec
from fuzz.rogues import TEXTS

EDGES = [-(2**63), -(2**40), -1, 0, 65, 8193, 2**31 - 1, 2**32, 2**40, 2**62, 2**64 - 1]
REALS = [-1e308, -1.0, 0.0, 5e-324, 1e12, 1e308, float("inf"), -float("inf"), float("nan")]


def bends(value, path: str = "") -> Iterator[tuple[str, object]]:
    """Every such change to the value or to one of its parts, with where it is. A list's first item stands for all."""
    if isinstance(value, msgspec.Struct):
        fields = msgspec.structs.asdict(value)
        tag = [] if value.__struct_config__.tag is None else [value.__struct_config__.tag]
        for name, part in fields.items():
            for where, bent in bends(part, f"{path or type(value).__name__}.{name}"):
                changed = fields | {name: bent}
                yield where, [*tag, *changed.values()] if value.__struct_config__.array_like else changed
    elif isinstance(value, tuple):
        for at, part in enumerate(value):
            yield from ((where, (*value[:at], bent, *value[at + 1 :])) for where, bent in bends(part, f"{path}.{at}"))
        yield from ((path, other) for other in [(), value * 2])
    elif isinstance(value, list) and value:
        yield from ((where, [bent, *value[1:]]) for where, bent in bends(value[0], f"{path}[]"))
        yield from ((path, other) for other in [[], value[1:], value * 2, value * 70])
    elif isinstance(value, dict) and value:
        key, part = next(iter(value.items()))
        yield from ((where, value | {key: bent}) for where, bent in bends(part, f"{path}[]"))
        yield from ((where, value | {_hashable(bent): part}) for where, bent in bends(key, f"{path}{{}}"))
    else:
        yield from ((f"{path}:{type(value).__name__}", other) for other in _others(value))


def _hashable(value):
    return tuple(map(_hashable, value)) if isinstance(value, list | tuple) else value


def _others(value) -> list:
    if isinstance(value, bool):
        return [not value]
    if isinstance(value, int):
        return [*EDGES, max(value - 1, -1), min(value + 1, 2**64 - 1)]
    if isinstance(value, float):
        return REALS
    if isinstance(value, str):
        return [*TEXTS[:4], "s0", "s1"]
    if isinstance(value, bytes):
        return [b"", value[:-1], value + b"\xff", value * 2, b"\xff" * len(value), value + bytes(40_000)]
    if isinstance(value, dict):
        return [{key: number} for key in (b"", bytes(12), 1) for number in EDGES]
    return [[number] for number in EDGES] if isinstance(value, list) else EDGES
