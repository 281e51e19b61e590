"""TOML files as typed values. Any fault in one gives one line: the file, the key and what is allowed."""

import json
import math
import re
import tomllib
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect as kinds

from draftcell.errors import UserError
from draftcell.textfile import read_text

T = TypeVar("T")
Key = list[str | int]

SHOWN_CHARS = 40
BOUNDS = {"gt": "above {}", "ge": "at least {}", "lt": "below {}", "le": "at most {}"}
LISTS = (kinds.ListType, kinds.VarTupleType, kinds.SetType, kinds.FrozenSetType)


def read_toml(path: Path, kind: type[T]) -> T:
    return converted(_parse(path), kind, path)


def converted(document: dict[str, Any], kind: type[T], path: Path | str) -> T:
    """A `Meta(description=...)` on a field replaces the generated words for what it allows."""
    try:
        for key, value in _leaves(document, []):
            if _out_of_range(value):
                raise UserError(f"{path}: {_name(key)}: must be a finite number within 64 bits")
        return msgspec.convert(document, kind)
    except msgspec.ValidationError as error:
        raise UserError(f"{path}: {_explain(str(error), document, kind)}") from None
    except RecursionError:
        raise UserError(f"{path}: tables are nested too deeply") from None


def write_toml(path: Path, value: object) -> None:
    path.write_bytes(msgspec.toml.encode(value))


def _parse(path: Path) -> dict[str, Any]:
    text = read_text(path)
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise UserError(f"{path}: not valid TOML: {error}{_odd_character(text, str(error))}") from None


def _odd_character(text: str, error: str) -> str:
    """Pasted text brings spaces, quotes and dashes that look like the plain ones, or cannot be seen at all."""
    if place := re.search(r"at line (\d+), column (\d+)\)$", error):
        found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1]
        if not found.isascii():
            name = f"U+{ord(found):04X} {unicodedata.name(found, '')}".strip()
            return f": that character is {name}; use a plain space, quote or letter in its place, or delete it"
    return ""


def _leaves(value: object, key: Key) -> Iterator[tuple[Key, object]]:
    if isinstance(value, dict | list):
        for step, inner in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _leaves(inner, [*key, step])
    else:
        yield key, value


def _out_of_range(value: object) -> bool:
    if isinstance(value, float):
        return not math.isfinite(value)
    return isinstance(value, int) and not -(2**63) <= value < 2**64


def _explain(error: str, document: dict[str, Any], root: type) -> str:
    """Turn msgspec's complaint, which names only the first rule that failed, into the whole rule."""
    located = re.fullmatch(r"(.*) - at (?:`key` in )?`\$((?:\.\w+|\[\d+\])*)(?:\[\.\.\.\].*)?`", error, re.DOTALL)
    problem, where = located.groups() if located else (error, "")
    key: Key = [int(index) if index else name for name, index in re.findall(r"\.(\w+)|\[(\d+)\]", where)]
    value: Any = document
    kind = kinds.type_info(root)
    for step in key:
        value, kind = value[step], _inside(kind, step)

    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
        known = ", ".join(field.encode_name for field in _fields(kind))
        return f"{_name([*key, unknown[1]])}: unknown key; the keys here are {known}"
    if missing := re.fullmatch(r"Object missing required field `(\w+)`", problem):
        return f"{_name([*key, missing[1]])}: missing; it must be {_allowed(_inside(kind, missing[1]))}"
    if key and problem.startswith(("Expected `", "Invalid enum value", "Number out of range")):
        inside = isinstance(kind, kinds.DictType) and isinstance(value, dict)  # msgspec does not say which entry
        return f"{_name(key)}: must be {_allowed(kind)}" + ("" if inside else f", not {_shown(value)}")
    return f"{_name(key)}: {problem}" if key else problem


def _choices(kind: kinds.Type) -> list[kinds.Type]:
    if isinstance(kind, kinds.Metadata):
        return _choices(kind.type)
    if isinstance(kind, kinds.UnionType):
        return [choice for inner in kind.types for choice in _choices(inner)]
    return [] if isinstance(kind, kinds.NoneType) else [kind]


def _fields(kind: kinds.Type) -> list[kinds.Field]:
    return [field for choice in _choices(kind) if isinstance(choice, kinds.StructType) for field in choice.fields]


def _inside(kind: kinds.Type, step: str | int) -> kinds.Type:
    for choice in _choices(kind):
        if isinstance(step, int) and isinstance(choice, LISTS):
            return choice.item_type
        if isinstance(step, int) and isinstance(choice, kinds.TupleType):
            return choice.item_types[step]
    return next((field.type for field in _fields(kind) if field.encode_name == step), kinds.AnyType())


def _allowed(kind: kinds.Type) -> str:
    match kind:
        case kinds.Metadata():
            return str((kind.extra_json_schema or {}).get("description") or _allowed(kind.type))
        case kinds.UnionType():
            return " or ".join(_allowed(inner) for inner in kind.types if not isinstance(inner, kinds.NoneType))
        case kinds.IntType() | kinds.FloatType():
            noun = "a whole number" if isinstance(kind, kinds.IntType) else "a number"
            limits = [(words, getattr(kind, bound)) for bound, words in BOUNDS.items()]
            bounds = " and ".join(words.format(_number(limit)) for words, limit in limits if limit is not None)
            return f"{noun}, {bounds}" if bounds else noun
        case kinds.BoolType():
            return "true or false"
        case kinds.StrType():
            return f"text that matches {kind.pattern}" if kind.pattern else "text in quotes"
        case kinds.LiteralType():
            return "one of " + ", ".join(json.dumps(value) for value in kind.values)
        case kinds.StructType():
            return "a table"
        case kinds.DictType():
            return f"a table in which each key is {_allowed(kind.key_type)}, and each value {_allowed(kind.value_type)}"
        case kinds.TupleType():
            return f"a list of {len(kind.item_types)}"
    if isinstance(kind, LISTS):
        least = f" of at least {kind.min_length}" if kind.min_length else ""
        most = f" of at most {kind.max_length}" if kind.max_length else ""
        return f"a list{least}{most}, each {_allowed(kind.item_type)}"
    return "a value of another kind"


def _number(value: float) -> str:
    return str(value).removesuffix(".0")


def _name(key: Key) -> str:
    steps = (f"[{s}]" if isinstance(s, int) else "." + (s if s.isidentifier() else _shown(s)) for s in key)
    return "".join(steps).removeprefix(".")


def _shown(value: object) -> str:
    if isinstance(value, dict | list):
        return "a table" if isinstance(value, dict) else f"a list of {len(value)}"
    text = json.dumps(value, default=str)
    return text if len(text) <= SHOWN_CHARS else text[:SHOWN_CHARS] + "..."
