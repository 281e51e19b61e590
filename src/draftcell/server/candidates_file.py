"""Keeps `cell.former` in the data folder, since a server may be restarted on an edited fleet file."""

import logging
from pathlib import Path

from draftcell.cell.former import Candidates, FormerCandidates
from draftcell.disk import checked_json
from draftcell.disk.files import write_durably

FILE_NAME = "candidates.json"

log = logging.getLogger(__name__)


def former_candidates(folder: Path) -> FormerCandidates:
    """The other candidates remember the same, so a server can do without the file."""
    path = folder / FILE_NAME

    def keep(known: Candidates) -> None:
        try:
            write_durably(path, checked_json.encode(known))
        except OSError as error:
            log.warning("cannot write %s: %s", path, error.strerror)

    try:
        known = checked_json.decode(found := path.read_bytes(), Candidates)
        if found != checked_json.encode(known):  # an earlier release wrote it, with no checksum
            keep(known)
        return FormerCandidates(known, keep)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("cannot read %s (%s), so only the other servers remember former candidates", path, error)
    return FormerCandidates(keep=keep)


def mend_candidates(folder: Path, former: FormerCandidates) -> None:
    """Write the file again if it has been deleted. Any thread may call this."""
    if not (folder / FILE_NAME).exists():
        former.keep_again()
