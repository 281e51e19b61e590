"""Checking a saved reply against this server's verifier, with the reply itself as the draft."""

from collections.abc import Iterator

from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.probe import PROBE
from draftcell.models.base import Job, Verdict, Verifier
from draftcell.protocol.lending import Rank
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.sessions.session import Session


class Replay:
    """Owns one text in the cache. It ends early, with no difference, if the verifier cannot hold or answer it."""

    def __init__(self, verifier: Verifier, prefill: Prefill, session: Session, most: int) -> None:
        """It checks the first `most` tokens."""
        self.differs = False  # in the token that follows those that have `matched`
        self._saved = session.tokens[:most]
        self._prefill = prefill
        self._batch_tokens = verifier.max_batch_tokens
        self._text = prefill.cache.open(PROBE + session.id, session.head.request)
        self._text.rank = Rank.URGENT
        self._request = session.head.request
        self._stuck = False

    @property
    def matched(self) -> int:
        return len(self._text.tokens)

    def batches(self, now: float) -> Iterator[tuple[list[Job], int]]:
        """Each with the cache that it reserves. Call `verified` before taking the next."""
        prefill, text = self._prefill, self._text
        while self.matched < len(self._saved) and not (self.differs or self._stuck):
            space = Space(now, prefill.max_batch, self._batch_tokens)
            if prefill.needed and text.missing():
                jobs = prefill.cache.prefill(text, self._batch_tokens, space)
            else:
                draft = self._saved[self.matched : -1][: min(MAX_DRAFT_TOKENS, self._batch_tokens - 1)].tolist()
                job = Job(text.entry.key, self._request, text.tokens, self.matched, draft)
                jobs = [job] if prefill.check(text, job, 0, space) else []
            if not jobs:
                break
            yield jobs, space.reserved
        prefill.close(text, now)

    def verified(self, jobs: list[Job], verdicts: list[Verdict]) -> None:
        if jobs[0].check:
            for made, saved in zip(verdicts[0].tokens, self._saved[self.matched :], strict=False):
                if made != saved:
                    self.differs = True
                    return
                self._text.tokens.append(made)
            self._stuck = bool(verdicts[0].finish or self._prefill.objection(jobs[0].request))
