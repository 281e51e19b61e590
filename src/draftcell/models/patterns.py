"""A schema's patterns are JavaScript's, and llguidance reads Rust's. These are the differences."""

import re
import sys
from contextlib import suppress

# The patterns that both take: no look-around, boundary or back reference.
_ESCAPE = r"\\(?:[dDsSwWfnrtv]|[ -/:;=?@\[-`{-~]|x[0-9A-Fa-f]{2}|u(?![Dd][89A-Fa-f])[0-9A-Fa-f]{4}|p\{[LNPSZM][ul]?\})"
_CLASS = rf"\[\^?+(?:{_ESCAPE}|(?!&&|--|~~)[^\\\[\]])++\]"
_REPEAT = r"(?:(?:[*+?]|\{\d{1,3}(?:,\d{0,3})?\})\??)?"
_BODY = rf"(?:(?:{_ESCAPE}|{_CLASS}|[^\\\[(|^$*+?{{]){_REPEAT}|\((?:\?:)?+|\|)*+"
PLAIN = re.compile(rf"\^?{_BODY}(?:\$?(?<=\$)\|\^{_BODY})*+\$?")

_WHOLE_ESCAPE = r"\\(?:[pPuUx]\{[^{}]*+\}|[pP][A-Z]|x[0-9A-Fa-f]{2}|u[0-9A-Fa-f]{4}|U[0-9A-Fa-f]{8}|.)"
_ITEM = re.compile(rf"{_WHOLE_ESCAPE}|\[(?:\\.|[^\\\]])*+\]?|[.\x00]", re.DOTALL)  # an escape, a class, a dot or NUL
_ESCAPED = re.compile(r"\\.", re.DOTALL)
_SET_OPERATION = re.compile(r".\[|&&|--|~~|^\[\^?\]", re.DOTALL)
_SET = re.compile(r"[\[\x00]|\\[DSWpPuUx]")  # any other item is no character, or one that is not NUL
_FREE_OF_NUL = re.compile(r"(?!\[\^)(?:\\[dswfnrtv]|\\[^\w\x00]|\\p\{[LNPSZM][a-z]?\}|[^\\\x00])*")
_SPACES = r"\t-\r\x20\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff"
_MEANINGS = {".": r"[^\n\r\u2028\u2029]", r"\s": f"[{_SPACES}]", r"\S": f"[^{_SPACES}]"}

UNSPELLED = re.compile(r"[\x00-\x07\v\x0e-\x1f\x7f]")  # a grammar allows no \u, and llguidance then leaves these out
_CHARACTER = re.compile(rf"{_WHOLE_ESCAPE}|[^\x00-\xfe]", re.DOTALL)
_CODE = re.compile(r"\\[uUx]\{?([0-9A-Fa-f]+)\}?")
_LATIN = "".join(map(chr, range(1, 256)))

_YEAR = r"(?:[1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9])"
_FOURS = "(?:0[48]|[2468][048]|[13579][26])"
_DAY = r"(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1\d|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)|(?:0[13578]|1[02])-31)"
_DATE = rf"(?:{_YEAR}-{_DAY}|(?:\d\d{_FOURS}|{_FOURS}00)-02-29)"
_MINUTE = r"(?:[01]\d|2[0-3]):[0-5]\d"
_TIME = rf"{_MINUTE}:[0-5]\d(?:\.\d+)?(?:[Zz]|[+-]{_MINUTE})"
# llguidance's own have 29 February in every year, and a leap second in every minute.
FORMATS = {"date": f"^{_DATE}$", "time": f"^{_TIME}$", "date-time": f"^{_DATE}[Tt]{_TIME}$"}


def has_two_meanings(pattern: str) -> bool:
    """Whether a class has what is an operation on sets to Rust, and plain characters to JavaScript."""
    return any(_SET_OPERATION.search(_ESCAPED.sub("e", item)) for item in _ITEM.findall(pattern) if item[0] == "[")


def needs_unspelled(pattern: str) -> bool:
    """Whether an item matches nothing but such characters. NUL is left to `translated`."""
    items = {*_ITEM.findall(pattern), *UNSPELLED.findall(_ITEM.sub("", pattern))}
    return not has_two_meanings(pattern) and any(map(_is_unspelled, items))


def _is_unspelled(item: str) -> bool:
    with suppress(re.error):  # as for \p, whose classes all have other characters
        matched = re.findall(_CHARACTER.sub(lambda each: _in_latin(each[0]), item), _LATIN)
        return any(matched) and all(map(UNSPELLED.match, matched))
    return False


def _in_latin(character: str) -> str:
    """Python takes milliseconds to compile a wide range. So 0xff stands for the last character, and 0xfe for others."""
    if character == r"\N":
        raise re.error("only Python names characters")
    code = int(written[1], 16) if (written := _CODE.fullmatch(character)) else ord(character[-1])
    if not written and code < 0xFF:
        return character
    return rf"\x{0xFF if code >= sys.maxunicode else min(code, 0xFE):02x}"


def translated(pattern: str) -> str:
    return _ITEM.sub(lambda item: _item(item[0]), pattern)


def _item(item: str) -> str:
    """llguidance lets a class that has every control character take every escape, so a quote and a backslash too.

    It also joins the classes of alternatives. So each item loses NUL, which no reply can spell, unless it plainly
    has none.
    """
    spelled = _MEANINGS[item] if item == "." else _ESCAPED.sub(lambda each: _MEANINGS.get(each[0], each[0]), item)
    plain = item != "." and (_FREE_OF_NUL.fullmatch(item) or not _SET.match(item))
    return spelled if plain else rf"[{spelled}&&[^\x00]]"
