"""Which engine made the sessions of a data folder of an earlier release, in which they do not say.

The folder's stamp names the model, and from 0.4.0 a file has the hash of a plug-in's trial replies. If either is
missing, this server's engine adopts the sessions only if it reproduces every reply that could still go on.
"""

import asyncio
import shutil
import zlib
from contextlib import suppress
from itertools import zip_longest
from math import inf
from pathlib import Path

import msgspec
from msgspec import Struct

from draftcell.control.estimates.cost import VerifierCost
from draftcell.disk.aside import scratch
from draftcell.disk.conversion import convert
from draftcell.disk.layout import is_converted, old_files
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill, slots
from draftcell.models.base import Job, Verified, Verifier
from draftcell.models.load import STAND_IN, load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.engines import NOBODY, identity
from draftcell.protocol.lending import Rank
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.records.lineage import Stamp, decoded
from draftcell.replication.session_log import SessionLog
from draftcell.server.trial import REPLIES_FILE_NAME, WITH_REPLIES
from draftcell.sessions.session import Session
from draftcell.settings import ModelSettings


class OldReplies(Struct):
    model: str
    fleet: int = 0
    agreed: int = 0
    crc: int = 0


class Adoption:
    """Fills `binding.OldSessions`."""

    def __init__(self, folder: Path, retention_s: int, settings: ModelSettings, verifier: Verifier) -> None:
        self.model, self._plugged, _ = verifier.fingerprint.partition(WITH_REPLIES)
        self._folder, self._retention_s = folder, retention_s
        self._settings, self._verifier = settings, verifier
        self._engine = NOBODY

    async def objection(self, stamp: Stamp | None) -> str:
        """Why they are not of this server's model, if they are not."""
        verifier = self._verifier
        if not old_files(self._folder) or is_converted(self._folder):
            return ""
        if not self.model:
            return "it has sessions of an earlier release"
        if stamp is not None and stamp.lineage.model != self.model:
            return f"its sessions were made by the model [{stamp.lineage.model}]"
        if stamp is not None and (fingerprint := self._saved_fingerprint()):
            self._engine = identity(fingerprint, verifier.tokenizer)
            return ""
        if self._settings.name == STAND_IN:
            verifier = load_verifier(ModelSettings(seed=self._settings.seed, fixed_ms=0), RealClock())
        for session in self._unfinished():
            if (position := await _first_difference(verifier, session)) is not None:
                return f"its sessions were made by another model, as {session.id.hex()} differs at position {position}"
        self._engine = identity(self._verifier.fingerprint, verifier.tokenizer)
        return ""

    def convert(self) -> None:
        convert(self._folder, self._retention_s, self._engine)

    def _saved_fingerprint(self) -> str:
        if not self._plugged:
            return self.model
        with suppress(OSError):
            old = decoded((self._folder / REPLIES_FILE_NAME).read_bytes(), OldReplies)
            if old and old.fleet and old.crc == zlib.crc32(msgspec.json.encode((self.model, old.fleet, old.agreed))):
                return f"{self.model}{WITH_REPLIES}{old.fleet:x}"
        return ""

    def _unfinished(self) -> list[Session]:
        """From a copy, so that a start which is refused leaves the folder as it was."""
        with scratch(self._folder, "trial") as trial:
            for path in old_files(self._folder):
                shutil.copy(path, trial)
            convert(trial, self._retention_s)
            disk = WaitingDisk(trial)
            copies = [SessionLog(cell, disk, RealClock(), log, self._retention_s) for cell, log in disk.load().items()]
            return [each for copy in copies for step in copy.table.walk() for each in step if not each.finish]


async def _first_difference(verifier: Verifier, session: Session) -> int | None:
    """The saved reply is the draft. One that the verifier cannot hold or answer differs where it stops."""
    saved, request, most = session.tokens, session.head.request, verifier.max_batch_tokens
    prefill = Prefill(verifier, VerifierCost(slots(verifier)))
    text = prefill.cache.open(session.id, request)
    text.rank, agrees = Rank.URGENT, not verifier.objection(request)
    while agrees and (position := len(text.tokens)) < len(saved):
        space, draft = Space(0.0, prefill.max_batch, most), saved[position:-1][: min(MAX_DRAFT_TOKENS, most - 1)]
        if prefill.needed and text.missing():
            jobs = prefill.cache.prefill(text, most, space)
        else:
            job = Job(session.id, request, text.tokens, position, draft.tolist())
            jobs = [job] if prefill.check(text, job, 0, space) else []
        if not jobs:
            break
        done: asyncio.Future[Verified] = asyncio.get_running_loop().create_future()
        verifier.submit(jobs, done.set_result)
        verdicts = (await done).verdicts
        prefill.cache.verified(jobs, verdicts, space.reserved)
        text.tokens.extend(verdicts[0].tokens)
        agrees = text.tokens == saved[: len(text.tokens)] and not (verdicts[0].finish or verifier.objection(request))
    prefill.close(text, 0.0)
    prefill.cache.sweep(inf)
    return next((at for at, pair in enumerate(zip_longest(text.tokens, saved)) if pair[0] != pair[1]), None)
