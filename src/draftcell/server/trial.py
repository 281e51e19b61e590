"""A plug-in or vLLM is tried before it first serves. The data folder records the pass, so that a restart is quick.

At every start the engine gives its trial replies, whose hash becomes a part of its fingerprint. So one that an
upgrade of a driver has changed counts as another engine, whatever it says of itself. With `exact = false` there is
no trial, and its replies are no part of its fingerprint, since they may differ at each start.
"""

import logging
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct

from draftcell.disk.files import write_durably
from draftcell.errors import UserError
from draftcell.models.base import Verifier
from draftcell.models.load import STAND_IN, load_engine, load_verifier, try_engine
from draftcell.models.names import NOT_EXACT, runs_apart
from draftcell.models.plugin.identity import files_of, identity
from draftcell.models.plugin.interfaces import EngineError
from draftcell.ports import Clock
from draftcell.records.lineage import decoded
from draftcell.settings import ModelSettings
from draftcell.streams import relay_native_writes

if TYPE_CHECKING:
    from draftcell.models.plugin.verifier import PluginVerifier
    from draftcell.models.vllm.verifier import VllmVerifier

FILE_NAME = "engine-trial"
REPLIES_FILE_NAME = "engine-replies"
WITH_REPLIES = ", trial replies "

log = logging.getLogger(__name__)


class KeptReplies(Struct):
    own: list[list[int]] = []  # at the last start. They only make the next one quicker.


class TrialRecord:
    """Owns two files: the identity of the last engine to pass, which nothing else in it matches, and the replies."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._unsaved: dict[str, bytes] = {}

    async def load_verifier(self, settings: ModelSettings, clock: Clock, server: str) -> Verifier:
        """One that may serve."""
        if settings.name != STAND_IN:
            relay_native_writes()
        if settings.absent or not runs_apart(settings.name):
            return load_verifier(settings, clock, server)
        files = files_of(settings.name)
        verifier = load_engine(settings, clock)
        if not settings.exact:
            verifier.fingerprint += NOT_EXACT
            log.warning("%s: model.exact is false, so asking again may give another reply", server)
            return verifier
        await self._rehearse(verifier, settings.name)
        line = f"{identity(settings, verifier, files)}\n".encode()
        if not (passed := self._read(FILE_NAME) == line):
            await try_engine(verifier, settings.name)
            self._unsaved[FILE_NAME] = line
        log.info("%s: the model passed its trial %s", server, "at an earlier start" if passed else "just now")
        return verifier

    def save(self) -> None:
        """Call once the folder is this server's, so that a start which is refused leaves it as it was."""
        while self._unsaved:
            name, content = self._unsaved.popitem()
            try:
                write_durably(path := self._folder / name, content)
            except OSError as error:
                log.warning("cannot write %s (%s), so the next start tries the engine again", path, error.strerror)

    async def _rehearse(self, verifier: "PluginVerifier | VllmVerifier", name: str) -> None:
        kept = decoded(self._read(REPLIES_FILE_NAME), KeptReplies) or KeptReplies()
        try:
            replies = await verifier.rehearse(kept.own)
        except EngineError as error:
            raise UserError(f"model {name} fails a harmless request: {error}") from None
        digest = int.from_bytes(sha256(msgspec.json.encode(replies)).digest()[:6]) + 1
        verifier.fingerprint += f"{WITH_REPLIES}{digest:x}"
        if replies != kept.own:
            self._unsaved[REPLIES_FILE_NAME] = msgspec.json.encode(KeptReplies(replies))

    def _read(self, name: str) -> bytes | None:
        with suppress(OSError):
            return (self._folder / name).read_bytes()
        return None
