"""What a worker and the owner of the verifier tell each other."""

from msgspec import Struct

from draftcell.protocol.lending import Rank
from draftcell.protocol.peer import Batches
from draftcell.protocol.phone import Request


class JobRow(Struct, array_like=True, gc=False):
    """A `Job`. It carries the whole reply, so the owner keeps no copy that could differ from the worker's."""

    session: bytes
    request: Request | None  # None if it is that of the last row under that key, which was checked
    tokens: bytes
    draft: list[int]
    parents: list[int] | None  # None for a chain
    cached: int
    prefill: int
    check: bool
    shared: bool = False  # it is for a part that other workers may have too
    ahead: int = 0


class Slice(Struct, array_like=True, gc=False):
    """One that has rows is answered with a `Verified`."""

    forgotten: list[bytes]  # keys to drop first
    rows: list[JobRow]


class WorkerDemand(Struct, frozen=True):
    """It is answered with `WorkerTerms`. A worker sends the next only once it has those."""

    sessions: int = 0  # of its own cells, that this verifier checks
    guests: int = 0
    room: int = 0  # the most of the cache that it may fill until it has the answer
    wants: tuple[int, int, int] = (0, 0, 0)  # of the cache, as `CacheBudget.wanted_limits` gives them
    probe: bool = False  # it asks for the verifier to be measured again
    refusals: int = 0  # for lack of cache, since it last had room
    prefill: float = 0.0  # the part of a chunk that its waiting text would fill
    bears: float = 1.0  # the part of a chunk of others' prefill that its deadlines leave time for
    coming: int = 0  # the phones of a cell that waits to move to it
    away: int = 0  # sessions of its own cells, that other verifiers check
    rank: Rank = Rank.NONE  # of the first of its waiting text
    behind: bool = False  # an admitted phone waits for prefill, or is near its deadline


class WorkerTerms(Struct, frozen=True):
    slots: int  # in a slice
    costs_s: tuple[float, float, float, float]  # of a slice: fixed, and by sequence, drafted token and prefilled token
    most_prefill: int
    share: float
    prefill_speedup: float
    room: int
    slow: bool
    patience_s: float
    measured: bool  # until then a worker keeps copies, and serves no phone
    batches: Batches = Batches()  # of the whole verifier
    squeezed: bool = False  # some worker's slices exceed its share, so the others should say when they are behind
    ahead: int = 0  # see `Cache`
    may_help: bool = True  # the whole verifier's batches end when they should
    most_room: int = 0  # that it would be given for admitted texts, since those go before other workers' claims
