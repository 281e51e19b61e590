"""A plug-in engine is tried before it first serves. The data folder records the pass, so that a restart is quick.

At every start the engine gives its trial replies, by which it is compared with the fleet's.
"""

import logging
import zlib
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import TYPE_CHECKING, cast

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from draftcell.cell.agreement import Agreement
from draftcell.disk.files import write_durably
from draftcell.disk.preview import has_sessions
from draftcell.errors import UserError
from draftcell.models.base import Verifier
from draftcell.models.load import PLUGIN, load_verifier, try_engine
from draftcell.models.plugin.identity import files_of, identity
from draftcell.models.plugin.interfaces import EngineError
from draftcell.ports import Clock
from draftcell.records.lineage import decoded
from draftcell.settings import ModelSettings

if TYPE_CHECKING:
    from draftcell.models.plugin.verifier import PluginVerifier

FILE_NAME = "engine-trial"
REPLIES_FILE_NAME = "engine-replies"

log = logging.getLogger(__name__)


class KeptReplies(Struct):
    model: str  # its fingerprint
    own: list[list[int]] = []  # at the last start. They only make the next one quicker.
    fleet: int = 0  # the hash of those that the saved text goes with
    agreed: int = 0  # unused, but the checksum of a file of 0.4.0 covers it
    crc: int = 0  # since a flipped bit would otherwise set this server apart from the fleet for good

    def checksum(self) -> int:
        return zlib.crc32(msgspec.json.encode((self.model, self.fleet, self.agreed)))

    def sealed(self) -> bytes:
        return msgspec.json.encode(replace(self, crc=self.checksum()))


class TrialRecord:
    """Owns two files: the identity of the last engine to pass, which nothing else in it matches, and the replies."""

    def __init__(self, folder: Path) -> None:
        self.agreement = Agreement()
        self._folder = folder
        self._unsaved: dict[str, bytes] = {}

    async def load_verifier(self, settings: ModelSettings, clock: Clock, server: str) -> Verifier:
        """One that may serve, if its `agreement` allows."""
        if not settings.name.startswith(PLUGIN):
            return load_verifier(settings, clock, server)
        files = files_of(settings.name)
        verifier = cast("PluginVerifier", load_verifier(settings, clock, server))
        await self._rehearse(verifier, settings.name)
        line = f"{identity(settings, verifier, files)}\n".encode()
        if not (passed := self._read(FILE_NAME) == line):
            await try_engine(verifier, settings.name)
            self._unsaved[FILE_NAME] = line
        log.info("%s: the model passed its trial %s", server, "at an earlier start" if passed else "just now")
        if objection := self.agreement.objection:
            log.warning("%s: %s", server, objection)
        return verifier

    def save(self) -> None:
        """Call once the folder is this server's, so that a start which is refused leaves it as it was."""
        while self._unsaved:
            name, content = self._unsaved.popitem()
            try:
                write_durably(path := self._folder / name, content)
            except OSError as error:
                log.warning("cannot write %s (%s), so the next start tries the engine again", path, error.strerror)

    async def _rehearse(self, verifier: "PluginVerifier", name: str) -> None:
        kept = decoded(found := self._read(REPLIES_FILE_NAME), KeptReplies)
        if found is not None and (kept is None or kept.crc != kept.checksum()):
            log.warning("%s is damaged, so the fleet's hash is learnt again", self._folder / REPLIES_FILE_NAME)
            kept = None
        if kept is None or kept.model != verifier.fingerprint:
            kept = KeptReplies(verifier.fingerprint)
        try:
            kept.own = await verifier.rehearse(kept.own)
        except EngineError as error:
            raise UserError(f"model {name} fails a harmless request: {error}") from None
        own = int.from_bytes(sha256(msgspec.json.encode(kept.own)).digest()[:6]) + 1
        if kept.fleet not in (0, own) and not has_sessions(self._folder):
            kept.fleet = 0  # it guards no text, and two new servers with a wrong engine may have settled on it
        if (content := kept.sealed()) != found:
            self._unsaved[REPLIES_FILE_NAME] = content

        def keep(fleet: int) -> None:
            kept.fleet = fleet
            self._unsaved[REPLIES_FILE_NAME] = kept.sealed()
            self.save()

        self.agreement = Agreement(own, kept.fleet, keep)

    def _read(self, name: str) -> bytes | None:
        with suppress(OSError):
            return (self._folder / name).read_bytes()
        return None
