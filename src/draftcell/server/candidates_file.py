"""Keeps `cell.former` in the data folder, since a server may be restarted on an edited fleet file."""

import logging
from pathlib import Path

import msgspec

from draftcell.cell.former import Candidates, FormerCandidates
from draftcell.disk.files import write_durably

FILE_NAME = "candidates.json"

log = logging.getLogger(__name__)


def former_candidates(folder: Path) -> FormerCandidates:
    """The other candidates remember the same, so a server can do without the file."""
    path = folder / FILE_NAME

    def keep(known: Candidates) -> None:
        try:
            write_durably(path, msgspec.json.encode(known))
        except OSError as error:
            log.warning("cannot write %s: %s", path, error.strerror)

    try:
        return FormerCandidates(msgspec.json.decode(path.read_bytes(), type=Candidates), keep)
    except FileNotFoundError:
        pass
    except (OSError, ValueError, msgspec.DecodeError) as error:
        log.warning("cannot read %s (%s), so only the other servers remember former candidates", path, error)
    return FormerCandidates(keep=keep)


def mend_candidates(folder: Path, former: FormerCandidates) -> None:
    """Write the file again if it has been deleted. Any thread may call this."""
    if not (folder / FILE_NAME).exists():
        former.keep_again()
