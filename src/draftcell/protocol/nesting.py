"""The limit on nested JSON. Code that walks it recurses, so how much it could take would depend on its caller."""

import re
from itertools import accumulate

MAX_DEPTH = 150  # a grammar's schema can have 128 levels, and a request puts a few around it
TOO_DEEP = f"arrays and objects may be nested {MAX_DEPTH} deep at most"

_NO_BRACKET = re.compile(rb'(?s:[^][{}"]++|"(?:[^"\\]++|\\.)*+"?)++')


def too_deep(json: bytes) -> bool:
    depths = accumulate(1 if bracket in b"[{" else -1 for bracket in _NO_BRACKET.sub(b"", json))
    return MAX_DEPTH + 1 in depths
