"""How a plug-in caches each request. Its tokenizer may be slow, so a server's loop should find the answer waiting."""

from concurrent.futures import Executor, Future, wait
from threading import Lock

from draftcell.models.base import Part
from draftcell.models.plugin import reading
from draftcell.models.plugin.reader import Reader
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Request

MOST_KEPT = 4 * MAX_SEATS
SHORT_CHARS = 4096  # even a tokenizer in plain Python reads these within a heartbeat
WAIT_S = 0.05  # for a longer one, so that a quick tokenizer loses no poll


class Splits:
    """Owns the parts of the requests that were used last, and the readings that are under way."""

    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._kept: dict[Request, tuple[Part, ...]] = {}
        self._lock = Lock()
        self._reading: dict[Request, Future[object]] = {}

    def parts(self, session: bytes, request: Request) -> tuple[Part, ...]:
        """Blocks if they are not at hand, and may raise `ReadError`."""
        request = request.laid_out()  # as it was vetted
        split = self._kept.get(request) or self._reader.call(reading.parts, b"", request)
        self.keep(request, split)
        return *split[:-1], Part(session, split[-1].tokens)

    def keep(self, request: Request, split: tuple[Part, ...]) -> None:
        with self._lock:
            self._kept[request] = self._kept.pop(request, split)
            if len(self._kept) > MOST_KEPT:
                del self._kept[next(iter(self._kept))]

    def at_hand(self, request: Request, reader: Reader, thread: Executor) -> bool:
        """If not, that reader is set to work. Once it has failed, it is for `parts` to say so."""
        if request in self._kept or len(request.text) <= SHORT_CHARS:
            return True
        if (work := self._reading.get(request)) is None:
            self._reading = {each: work for each, work in self._reading.items() if not work.done()}
            work = thread.submit(lambda: self.keep(request, reader.call(reading.parts, b"", request)))
            wait([work], 0 if self._reading else WAIT_S)
            self._reading[request] = work
        return work.done()
