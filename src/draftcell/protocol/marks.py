"""A notice's mark, which stands for its text anywhere in a request."""

import re

from draftcell.protocol.phone import NOTICE_MARK

MARKED = re.compile(NOTICE_MARK + "([0-9a-f]{24})([0-9a-f]{8})?")  # its hash, and its cell
MAX_MARKS = 8
ONLY_SAVED = NOTICE_MARK  # as the whole text of a request that has a key, it asks for the saved reply or none


def cell_of(mark: re.Match[str]) -> int | None:
    return int(mark[2], 16) if mark[2] else None
