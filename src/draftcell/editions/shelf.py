"""The copies of the latest edition: one in each data folder, and the record store's.

That one is encrypted and signed with the fleet's secret. Settings can name a plug-in, its key and the servers that
are sent riders' text, so the store's password must be enough neither to read them nor to write them.
"""

import gzip
import logging
import zlib
from base64 import urlsafe_b64encode
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography.fernet import Fernet, InvalidToken

from draftcell.editions.edition import Edition
from draftcell.errors import UserError
from draftcell.net.credentials import Credentials
from draftcell.records.lineage import decoded
from draftcell.records.store import EDITION, Store
from draftcell.settings import OwnSettings

FILE_NAME = "settings.json.gz"  # in a data folder
LOOK_EVERY_S = 15.0  # for a restored store, and for an edition that `apply` could not bring
MOST_BYTES, MOST_STORED_BYTES = 1_000_000, 1_100_000  # of the body, and with the copies; etcd takes 1.5 MiB
KEY_CHARS = 44


class Sealed(msgspec.Struct):
    id: str = ""
    copies: dict[str, str] = {}  # for each secret, of which a rotation has two: the edition, or a large one's key
    body: str = ""


class Shelved(NamedTuple):
    value: bytes | None
    sealed: Sealed
    edition: Edition | None  # if one of these secrets opens it
    key: bytes = b""  # of the body, if that is how


def pack(edition: Edition) -> bytes:
    return gzip.compress(msgspec.json.encode(edition))


def unpack(packed: bytes) -> Edition:
    return msgspec.json.decode(gzip.decompress(packed), type=Edition)


def sealed_body(edition: Edition) -> tuple[bytes, str]:
    """A new key, and the edition under it. Raises `UserError` if that is too large for the record store."""
    if len(body := Fernet(key := Fernet.generate_key()).encrypt(pack(edition))) > MOST_BYTES:
        raise UserError(f"the settings take {len(body):,} bytes in the record store, and may take {MOST_BYTES:,}")
    return key, body.decode()


def kept_edition(folder: Path) -> Edition | None:
    path = folder / FILE_NAME
    try:
        return unpack(path.read_bytes())
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (OSError, EOFError, zlib.error, msgspec.DecodeError) as error:
        logging.getLogger(__name__).warning("cannot read %s, so it will be written again: %s", path, error)
        return None


class Shelf:
    def __init__(self, store: Store, own: OwnSettings) -> None:
        self._store, credentials = store, Credentials(own.secret_file, own.other_secret_files)
        self._keys = {sha256(key).hexdigest()[:16]: Fernet(urlsafe_b64encode(key)) for key in credentials.derived()}
        self.names = set(self._keys)

    async def read(self) -> Shelved:
        sealed = decoded(value := await self._store.read(EDITION), Sealed) or Sealed()
        for name, key in self._keys.items():
            with suppress(InvalidToken, ValueError):
                if len(copy := key.decrypt(sealed.copies.get(name, ""))) == KEY_CHARS:
                    return Shelved(value, sealed, unpack(Fernet(copy).decrypt(sealed.body)), copy)
                return Shelved(value, sealed, unpack(copy))
        return Shelved(value, sealed, None)

    def holds(self, found: Shelved, edition: Edition) -> bool:
        """Under the signing secret. If the others counted, servers would undo each other's ends of a rotation."""
        return found.edition == edition and next(iter(self._keys)) in found.sealed.copies

    async def write(self, found: Shelved, edition: Edition, afresh: bool = False) -> bool:
        """False if the store has changed since.

        Copies under other secrets stay, or two servers would take turns, unless it is sealed `afresh` to retire one.
        """
        key, body = sealed_body(edition)
        if len(value := self._encode(Sealed(edition.id), pack(edition))) > MOST_BYTES:
            value = self._encode(Sealed(edition.id, {}, body), key)
        if found.sealed.id == edition.id and not afresh:
            added = self._encode(found.sealed, (found.edition == edition and found.key) or pack(edition))
            value = added if len(added) <= MOST_STORED_BYTES else value
        return await self._store.swap(EDITION, found.value, value)

    def _encode(self, sealed: Sealed, content: bytes) -> bytes:
        copies = {name: key.encrypt(content).decode() for name, key in self._keys.items()}
        return msgspec.json.encode(Sealed(sealed.id, sealed.copies | copies, sealed.body))
