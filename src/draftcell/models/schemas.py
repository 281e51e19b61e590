"""JSON schemas, as far as a grammar can hold a reply to them. It imports little, since each grammar's trial does."""

import math
import re
from collections.abc import Callable, Iterator
from decimal import Decimal
from typing import Any
from urllib.parse import unquote

from draftcell.models import patterns

Schema = dict[str, Any]

LARGEST = 10**18  # of the bounds that llguidance can spell out
EXACT = 2**53  # it holds every number as a double
LARGEST_STEP = 10**8  # without its point, since remainders have 32 bits
PATH_CHARS = 200  # that an error shows
_BY_NAME = {"properties", "patternProperties", "$defs", "definitions"}
_VALUES = {"const", "enum", "default", "example", "examples"}  # a `$ref` may lead under any other keyword
_SIDES = {"minimum": -1, "exclusiveMinimum": -1, "maximum": 1, "exclusiveMaximum": 1}
_PLAIN_STEP = re.compile(r"\d{1,4}(\.\d{1,3})?")


def parts(schema: Schema) -> Iterator[tuple[str, Schema]]:
    """The schema and all within it, each with the end of its path, and with those within it left blank."""
    waiting, inner = [("", schema)], list[tuple[str, Schema]]()

    def blank(place: str, each: Schema) -> Schema:
        inner.append((f"{path}.{place}".lstrip(".")[-PATH_CHARS:], each))
        return {}

    while waiting:
        path, part = waiting.pop()
        yield path, _with_inner(part, blank)
        waiting += reversed(inner)
        inner.clear()


def misread(schema: Schema) -> str:
    """The first field that llguidance would take and not hold a reply to, and why; or nothing."""
    for path, part in parts(schema):
        for keyword in part:
            if why := _why_misread(keyword, part):
                return f"{path}.{keyword}: {why}".lstrip(".")
    return ""


def enforceable(schema: Schema, strict: bool) -> Schema:
    """In terms that llguidance keeps to and, unless it is `strict`, without what no grammar may enforce."""
    kept = _with_inner(schema, lambda _, each: enforceable(each, strict))
    for keyword in _SIDES.keys() & kept.keys():
        kept[keyword] = _narrowed(keyword, kept[keyword])
    if not strict:
        kept = _best_effort(kept)
    if isinstance(pattern := kept.get("pattern"), str):
        kept["pattern"] = patterns.translated(pattern)
    if isinstance(keyed := kept.get("patternProperties"), dict):
        kept["patternProperties"] = {patterns.translated(key): each for key, each in keyed.items()}
    if isinstance(name := kept.get("format"), str) and name in patterns.FORMATS:
        del kept["format"]
        rule = {"pattern": patterns.FORMATS[name]}
        kept |= {"allOf": [*_listed(kept.get("allOf")), rule]} if "pattern" in kept else rule
    return kept


def _best_effort(part: Schema) -> Schema:
    skipped = {keyword for keyword, value in part.items() if not _is_plain(keyword, value)}
    if "patternProperties" in skipped:
        skipped.add("additionalProperties")  # which would now rule over the keys that the patterns took
    if skipped & _SIDES.keys():
        skipped |= _SIDES.keys()
    return {keyword: value for keyword, value in part.items() if keyword not in skipped}


def _why_misread(keyword: str, part: Schema) -> str:
    value = part[keyword]
    if keyword in ("const", "enum") and not _is_exact(value):
        return "a number has more digits than a grammar keeps; make it a string"
    if _needs_unspelled(keyword, value):
        return "it needs a control character that a grammar cannot write"
    if keyword == "$ref" and not _is_read_as_schema(str(value)):
        return "it leads to a place for values or names; move its target to $defs"
    if (
        keyword == "patternProperties"
        and isinstance(value, dict)
        and len(set(map(patterns.translated, value))) < len(value)
    ):
        return "two of its patterns mean the same"
    if keyword in ("pattern", "patternProperties") and isinstance(value, str | dict):
        ambiguous = any(map(patterns.has_two_meanings, [value] if isinstance(value, str) else value))
        return "a class is empty, or has [, &&, -- or ~~ with no backslash" * ambiguous
    if not isinstance(value, int | float):
        return ""
    if keyword == "minProperties" and value > 1 + len(set(map(str, _listed(part.get("required"))))):
        return "a key could be written twice to meet it"
    if keyword == "multipleOf" and max(abs(value), _digits(value)) > LARGEST_STEP:
        return "it has too many digits"
    return "it leaves only numbers beyond 10^18" * (value * _SIDES.get(keyword, 0) < -LARGEST)


def _needs_unspelled(keyword: str, value: Any) -> bool:
    if keyword in ("pattern", "patternProperties") and isinstance(value, str | dict):
        return any(map(patterns.needs_unspelled, [value] if isinstance(value, str) else value))
    return keyword in ("const", "enum") and _has_unspelled(value)


def _has_unspelled(value: Any) -> bool:
    if isinstance(value, dict | list):
        return any(map(_has_unspelled, [*value, *value.values()] if isinstance(value, dict) else value))
    return isinstance(value, str) and patterns.UNSPELLED.search(value) is not None


def _is_read_as_schema(reference: str) -> bool:
    """Whether `_with_inner` gets to the place. Anywhere else, a schema would be neither checked nor translated."""
    is_name = False
    for step in unquote(reference.partition("#")[2]).split("/")[1:]:
        if not is_name and step in _VALUES:
            return False
        is_name = not is_name and step in _BY_NAME
    return not is_name


def _narrowed(keyword: str, bound: Any) -> Any:
    """A bound that would be rounded is moved inwards, by more than rounding can undo."""
    side = _SIDES[keyword]
    if not isinstance(bound, int | float) or bound * side < -LARGEST:
        return bound
    if bound * side > LARGEST:
        return side * LARGEST
    if _is_exact(bound) and (abs(bound) < EXACT or not keyword.startswith("exclusive")):
        return bound
    moved = bound - side * 4 * math.ulp(bound)
    return int(moved) if moved.is_integer() else moved


def _is_exact(value: Any) -> bool:
    """Whether every number in it comes back from a double with the same digits."""
    if isinstance(value, dict | list):
        return all(map(_is_exact, value.values() if isinstance(value, dict) else value))
    if isinstance(value, bool) or not isinstance(value, int | float):
        return True
    return abs(value) <= LARGEST and _digits(value) <= EXACT and float(value) == value


def _digits(number: float) -> int:
    """Without the sign, the point and any zeros at either end."""
    return int("".join(map(str, Decimal(repr(number + 0)).as_tuple().digits)).rstrip("0") or 0)


def _is_plain(keyword: str, value: Any) -> bool:
    """Whether llguidance is known to take it. Keywords that it has never heard of, it skips by itself."""
    if _needs_unspelled(keyword, value):
        return False
    if keyword == "pattern":
        return isinstance(value, str) and patterns.PLAIN.fullmatch(value) is not None
    if keyword == "patternProperties":  # several must be disjoint, which is slow to prove
        return isinstance(value, dict) and len(value) == 1 and _is_plain("pattern", *value)
    if keyword == "multipleOf":
        return _PLAIN_STEP.fullmatch(str(value)) is not None
    if keyword in ("const", "enum"):
        return _is_exact(value)
    if keyword == "$ref":
        return str(value).startswith("#")
    return keyword not in _SIDES or (isinstance(value, int | float) and (not value or 1e-4 <= abs(value) <= LARGEST))


def _with_inner(schema: Schema, change: Callable[[str, Schema], Schema]) -> Schema:
    """A copy, in which each schema directly within it is changed."""

    def changed(place: str, value: Any) -> Any:
        if isinstance(value, list):
            return [changed(f"{place[-PATH_CHARS:]}[{at}]", each) for at, each in enumerate(value)]
        return change(place, value) if isinstance(value, dict) else value

    copy = dict(schema)
    for keyword, value in schema.items():
        if keyword in _BY_NAME and isinstance(value, dict):
            copy[keyword] = {name: changed(f"{keyword}.{name}", each) for name, each in value.items()}
        elif keyword not in _VALUES:
            copy[keyword] = changed(keyword, value)
    return copy


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else []
