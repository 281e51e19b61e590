"""Whether this server's model made the sessions of a data folder that does not say, as none in format 1 does."""

import asyncio
from pathlib import Path

from draftcell.errors import UserError
from draftcell.models.base import Job, Part, Verdict, Verified, Verifier
from draftcell.models.load import STAND_IN, load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.sessions.table import Session
from draftcell.settings import ModelSettings
from draftcell.storage.entries import FILE_NAME
from draftcell.storage.preview import unfinished
from draftcell.storage.registry import SWITCH


async def check_sessions(folder: Path, settings: ModelSettings, verifier: Verifier) -> None:
    """Verify every unfinished reply again, since only those could be continued by another model."""
    if not (folder / FILE_NAME).exists():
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
    request, tokens, most = session.head.request, session.tokens, verifier.max_batch_tokens - 1
    if not tokens or verifier.objection(request):
        return 0 if tokens else None
    parts = verifier.parts(session.id, request) or (Part(session.id, 0),)
    try:
        for part in parts:
            for cached in range(0, part.tokens, most):
                prefill = min(most, part.tokens - cached)
                await _run(verifier, Job(part.key, request, (), 0, [], cached=cached, prefill=prefill, check=False))
        position = 0
        while position < len(tokens):
            draft = tokens[position : position + min(most, MAX_DRAFT_TOKENS)].tolist()
            job = Job(session.id, request, tokens, position, draft, cached=parts[-1].tokens + position)
            made = (await _run(verifier, job)).tokens
            for made_token, saved in zip(made, tokens[position:], strict=False):
                if made_token != saved:
                    return position
                position += 1
        return None
    finally:
        for part in reversed(parts):
            verifier.forget(part.key)


async def _run(verifier: Verifier, job: Job) -> Verdict:
    done: asyncio.Future[Verified] = asyncio.get_running_loop().create_future()
    verifier.submit([job], done.set_result)
    return (await done).verdicts[0]
