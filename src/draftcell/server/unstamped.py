"""Whether this server's model made the sessions of a data folder that does not say, as none in format 1 does."""

import asyncio
from math import inf
from pathlib import Path

from draftcell.control.estimates.cost import VerifierCost
from draftcell.disk.layout import session_files
from draftcell.disk.preview import unfinished
from draftcell.engine.prefill.state import Prefill, slots
from draftcell.engine.replay import Replay
from draftcell.errors import UserError
from draftcell.models.base import Verified, Verifier
from draftcell.models.load import STAND_IN, load_verifier
from draftcell.net.clock import RealClock
from draftcell.records.registry import SWITCH
from draftcell.sessions.session import Session
from draftcell.settings import ModelSettings


async def check_sessions(folder: Path, settings: ModelSettings, verifier: Verifier) -> None:
    """Verify every unfinished reply again, since only those could be continued by another model."""
    if not session_files(folder):
        return
    if settings.name == STAND_IN:
        verifier = load_verifier(ModelSettings(seed=settings.seed, fixed_ms=0), RealClock())
    for session in unfinished(folder):
        if (position := await _first_difference(verifier, session)) is not None:
            raise UserError(
                f"its sessions were made by another model than this server's, [{verifier.fingerprint}]: "
                f"session {session.id.hex()} differs at position {position}. {SWITCH}"
            )


async def _first_difference(verifier: Verifier, session: Session) -> int | None:
    if not session.tokens or verifier.objection(session.head.request):
        return 0 if session.tokens else None
    prefill = Prefill(verifier, VerifierCost(slots(verifier)))
    replay = Replay(verifier, prefill, session, len(session.tokens))
    for jobs, reserved in replay.batches(0.0):
        done: asyncio.Future[Verified] = asyncio.get_running_loop().create_future()
        verifier.submit(jobs, done.set_result)
        verdicts = (await done).verdicts
        prefill.cache.verified(jobs, verdicts, reserved)
        replay.verified(jobs, verdicts)
    prefill.cache.sweep(inf)
    return replay.matched if replay.differs else None
