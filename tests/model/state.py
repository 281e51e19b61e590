"""The values that the model is made of."""

from collections import namedtuple

R = 3  # seconds of retention
SHORT_R = 1  # in a history that begins with less, until an edit
CLOSED = 10**9  # the mark of a closed line
ALL = 31  # every server, as a set of bits
WAIT, ERROR = "wait", "error"

# `text` is None in a request that was saved without any. Only the judge reads `born` and `write`.
# `left` is the other cell's stamp as the copy was handed to it, and `moves` counts the cells that have taken it.
Row = namedtuple("Row", "text rank stamp names engine born write old moves left", defaults=[None, 0, None])
Old = namedtuple("Old", "line second progress")  # of a session, when its folder was converted
# `text` stands for `position` and `text_hash`. A request for a reply that was `admitted` has no prompt.
Ask = namedtuple("Ask", "text vouch ticket origin admitted")


class Thing:
    def __init__(self, **fields):
        self.__dict__.update(fields)


def blank():
    """One cell's folder. Its fields are replaced and never changed in place, so a shallow copy is a backup."""
    folder = Thing(promised=0, clocks={}, marks={}, waits={}, earlier=({},) * 3, rows={}, frames={}, filters={})
    folder.sited = False  # the last record that it was shown names the site
    folder.longer, folder.hasty = False, frozenset()  # it was served after that edit; the lines marked without it
    folder.gone = {}  # by session that has a saved request: the marks when its rider began to wait
    folder.void = frozenset()  # saved requests, with their stamps, that a cell with no doubt had no copy for
    folder.cleared = folder.told = frozenset()  # only the judge reads `told`: the old erasures that have reached it
    return folder


def begins(text, start):
    return (text or ())[: len(start)] == start


def larger(ours, theirs):
    return ours | {key: max(value, ours.get(key, value)) for key, value in theirs.items()}


def put(folder, key, row):
    if folder.rows.get(key) != row:
        folder.rows, folder.frames = folder.rows | {key: row}, folder.frames | {key: (*folder.frames.get(key, ()), row)}
