"""When a server may delete a copy that it cannot clean, although its text has not all expired.

A full disk cannot take expired or erased text out of a file that also has live text. Nothing shows whose text is in
a file that the disk cannot read. Either may hold the last copy of a token, so it goes only once the cell is known to
have every token that it could hold.
"""

from draftcell.protocol.peer import Record
from draftcell.replication.holders import accounted_for


def complete(record: Record) -> bool:
    """Whether the servers that it lists have every saved token, as far as any census could tell."""
    return not (record.quorum or record.unmerged)


def supersedes(record: Record, name: str, in_step_dated: int) -> bool:
    """Whether the cell has all that this server had when it was last in step or merged, under a record of that date.

    Each takeover has all of the last primary's tokens. Only a recovery can go on without some, and it changes the date.
    """
    remembered = name in accounted_for(record) and name not in record.lapsed
    return complete(record) and remembered and record.dated == in_step_dated
