"""Which fleet some saved state belongs to. The record store and every data folder each hold a copy."""

import logging
import zlib
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from draftcell.disk.files import write_durably

log = logging.getLogger(__name__)

FILE_NAME = "lineage.json"
# The fence. A server of 0.4.0 or older refuses a lineage whose `cluster` is not its store's, and says: "the records
# were made in CLUSTER, and are now in STORE". A change to any other field is ignored, or makes it advise an erasure.
BY = " by draftcell "
FENCE = "{}" + BY + "{} (so install that release here, keep the data folder, and ignore what follows)"

T = TypeVar("T")


class Lineage(Struct, frozen=True, kw_only=True):
    fleet: str  # drawn at random when the fleet first starts
    model: str  # the fingerprint of the one model that it had before 0.5.0, if it is that old
    cluster: str  # that holds the records, and the release that uses them: see FENCE
    generation: int = 0  # rose with each switch of that model. Sessions' ids cover it, so earlier ones are void.
    revision: int = 0  # rises with each change by an operator, so that a restored store shows as old
    replaces: str = ""  # an id that an empty server drew, after the records were lost
    upgraded_at: int = 0  # unused, but the checksum of every stamp of format 2 covers it

    @property
    def store(self) -> str:
        return self.cluster.partition(BY)[0]

    @property
    def release(self) -> str:
        """The latest to use the store. "0" stands for any before 0.5.0."""
        return self.cluster.partition(BY)[2].partition(" ")[0] or "0"

    def newer_than(self, other: "Lineage") -> bool:
        """A switch outranks any other change, since that may have been made from a folder that missed the switch."""
        return (self.generation, self.revision) > (other.generation, other.revision)


class Stamp(Struct, frozen=True):
    """A data folder's copy."""

    lineage: Lineage
    place: str  # where in the cluster its records were


class _Sealed(Stamp, frozen=True):
    crc: int  # of the rest, since a flipped bit would otherwise read as another fleet or model


def _crc(stamp: Stamp) -> int:
    return zlib.crc32(msgspec.json.encode((stamp.lineage, stamp.place)))


def decoded(value: bytes | None, kind: type[T]) -> T | None:
    """A value that cannot be decoded counts as missing."""
    try:
        return None if value is None else msgspec.json.decode(value, type=kind)
    except (msgspec.DecodeError, UnicodeError):
        return None


def read_stamp(folder: Path) -> Stamp | None:
    """None if it is missing, damaged or unreadable."""
    try:
        sealed = decoded((folder / FILE_NAME).read_bytes(), _Sealed)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError:
        sealed = None
    if sealed is None or sealed.crc != _crc(sealed):
        log.warning("%s is damaged or unreadable, and will be written again", folder / FILE_NAME)
        return None
    return Stamp(sealed.lineage, sealed.place)


def write_stamp(folder: Path, stamp: Stamp) -> None:
    sealed = msgspec.json.encode(_Sealed(stamp.lineage, stamp.place, _crc(stamp)))
    write_durably(folder / FILE_NAME, msgspec.json.format(sealed) + b"\n")
