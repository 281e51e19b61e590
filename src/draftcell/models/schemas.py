"""JSON schemas, as far as a grammar can hold a reply to them. It imports little, since each grammar's trial does."""

import re
from collections.abc import Callable, Iterator
from typing import Any

Schema = dict[str, Any]

LARGEST = 10**18  # of the bounds that llguidance can spell out
_BY_NAME = {"properties", "patternProperties", "$defs", "definitions"}
_IN_PLACE = {"items", "prefixItems", "additionalItems", "additionalProperties", "allOf", "anyOf", "oneOf"}
_SIDES = {"minimum": -1, "exclusiveMinimum": -1, "maximum": 1, "exclusiveMaximum": 1}

# The patterns that mean the same to JavaScript and to llguidance: no look-around, boundary or back reference.
_ESCAPE = r"\\(?:[dDsSwWfnrtv]|[ -/:;=?@\[-`{-~]|x[0-9A-Fa-f]{2}|u(?![Dd][89A-Fa-f])[0-9A-Fa-f]{4}|p\{[LNPSZM][ul]?\})"
_CLASS = rf"\[\^?+(?:{_ESCAPE}|(?!&&|--|~~)[^\\\[\]])++\]"
_REPEAT = r"(?:(?:[*+?]|\{\d{1,3}(?:,\d{0,3})?\})\??)?"
_BODY = rf"(?:(?:{_ESCAPE}|{_CLASS}|[^\\\[(|^$*+?{{]){_REPEAT}|\((?:\?:)?+|\|)*+"
_PLAIN_PATTERN = re.compile(rf"\^?{_BODY}(?:\$?(?<=\$)\|\^{_BODY})*+\$?")
_PLAIN_STEP = re.compile(r"\d{1,4}(\.\d{1,3})?")


def parts(schema: Schema, path: str = "") -> Iterator[tuple[str, Schema]]:
    """The schema and all within it, each with its path, and with those within it left blank."""
    inner: list[tuple[str, Schema]] = []

    def blank(place: str, each: Schema) -> Schema:
        inner.append((f"{path}.{place}".lstrip("."), each))
        return {}

    yield path, _with_inner(schema, blank)
    for place, each in inner:
        yield from parts(each, place)


def repeatable_keys(schema: Schema) -> str:
    """Where `minProperties` could be met by writing one key twice, which no grammar can forbid; or nothing."""
    for path, part in parts(schema):
        least, required = part.get("minProperties"), part.get("required")
        if isinstance(least, int | float) and least > 1 + len(set(map(str, _listed(required)))):
            return f"{path}.minProperties".lstrip(".")
    return ""


def enforceable(schema: Schema, strict: bool) -> Schema:
    """With bounds as wide as an int64's narrowed and, unless it is `strict`, without what no grammar may enforce."""
    kept = _with_inner(schema, lambda _, each: enforceable(each, strict))
    for keyword, side in _SIDES.items():
        if isinstance(bound := kept.get(keyword), int | float) and bound * side > LARGEST:
            kept[keyword] = side * LARGEST
    if strict:
        return kept
    skipped = {keyword for keyword, value in kept.items() if not _is_plain(keyword, value)}
    if "patternProperties" in skipped:
        skipped.add("additionalProperties")  # which would now rule over the keys that the patterns took
    if skipped & _SIDES.keys():
        skipped |= _SIDES.keys()
    return {keyword: value for keyword, value in kept.items() if keyword not in skipped}


def _is_plain(keyword: str, value: Any) -> bool:
    """Whether llguidance is known to take it. Keywords that it has never heard of, it skips by itself."""
    if keyword == "pattern":
        return isinstance(value, str) and _PLAIN_PATTERN.fullmatch(value) is not None
    if keyword == "patternProperties":  # several must be disjoint, which is slow to prove
        return isinstance(value, dict) and len(value) == 1 and _is_plain("pattern", *value)
    if keyword == "multipleOf":
        return _PLAIN_STEP.fullmatch(str(value)) is not None
    if keyword == "$ref":
        return str(value).startswith("#")
    return keyword not in _SIDES or (isinstance(value, int | float) and (not value or 1e-4 <= abs(value) <= LARGEST))


def _with_inner(schema: Schema, change: Callable[[str, Schema], Schema]) -> Schema:
    """A copy, in which each schema directly within it is changed."""

    def changed(place: str, value: Any) -> Any:
        if isinstance(value, list):
            return [changed(f"{place}[{at}]", each) for at, each in enumerate(value)]
        return change(place, value) if isinstance(value, dict) else value

    copy = dict(schema)
    for keyword, value in schema.items():
        if keyword in _IN_PLACE:
            copy[keyword] = changed(keyword, value)
        elif keyword in _BY_NAME and isinstance(value, dict):
            copy[keyword] = {name: changed(f"{keyword}.{name}", each) for name, each in value.items()}
    return copy


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else []
