"""A schema's patterns are JavaScript's, and llguidance reads Rust's. These are the differences."""

import re

# The patterns that both take: no look-around, boundary or back reference.
_ESCAPE = r"\\(?:[dDsSwWfnrtv]|[ -/:;=?@\[-`{-~]|x[0-9A-Fa-f]{2}|u(?![Dd][89A-Fa-f])[0-9A-Fa-f]{4}|p\{[LNPSZM][ul]?\})"
_CLASS = rf"\[\^?+(?:{_ESCAPE}|(?!&&|--|~~)[^\\\[\]])++\]"
_REPEAT = r"(?:(?:[*+?]|\{\d{1,3}(?:,\d{0,3})?\})\??)?"
_BODY = rf"(?:(?:{_ESCAPE}|{_CLASS}|[^\\\[(|^$*+?{{]){_REPEAT}|\((?:\?:)?+|\|)*+"
PLAIN = re.compile(rf"\^?{_BODY}(?:\$?(?<=\$)\|\^{_BODY})*+\$?")

_ITEM = re.compile(r"\\.|\[(?:\\.|[^\\\]])*+\]?|\.", re.DOTALL)  # an escape, a class or a dot
_ESCAPED = re.compile(r"\\.", re.DOTALL)
_SET_OPERATION = re.compile(r".\[|&&|--|~~|^\[\^?\]", re.DOTALL)
_MAY_HAVE_NUL = re.compile(r"^\[\^|\x00|\\x00|\\u0000|\\[pP]\{C")
_SPACES = r"\t-\r\x20\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff"
_MEANINGS = {".": r"[^\n\r\u2028\u2029]", r"\s": f"[{_SPACES}]", r"\S": f"[^{_SPACES}]"}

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


def translated(pattern: str) -> str:
    return _ITEM.sub(lambda item: _item(item[0]), pattern)


def _item(item: str) -> str:
    """llguidance lets a class that has every control character take every escape, so a quote and a backslash too.

    Such a class loses NUL, which no reply can spell.
    """
    if item[0] != "[":
        return _MEANINGS.get(item, item)
    spelled = _ESCAPED.sub(lambda escape: _MEANINGS.get(escape[0], escape[0]), item)
    return rf"[{spelled}&&[^\x00]]" if _MAY_HAVE_NUL.search(item) else spelled
