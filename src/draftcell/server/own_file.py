"""Until a fleet's first `apply`, each server runs on its own fleet file.

Only `apply` can be told that a deletion is meant, so no edit of that file may make one.
"""

from contextlib import suppress

from msgspec.structs import replace

from draftcell.editions.coverage import uncovered
from draftcell.editions.edition import Edition, FleetFile, carried_over
from draftcell.editions.edits import losses, sparing
from draftcell.errors import UserError
from draftcell.settings import Fleet, check_addresses


def for_reload(file: FleetFile, last: Edition) -> Edition:
    if lost := _lost(file, last):
        raise UserError(_unnamed(file, lost))
    edition, before = carried_over(file.shared, [last]), _as_it_ran(file, last)
    if objections := list(uncovered(before, file.fleet(edition), before.verifiers())):
        raise UserError(f"{file.path}: {'; '.join(objections)}")
    return edition


def for_start(file: FleetFile, last: Edition | None) -> tuple[Edition, str]:
    """All of the edit but what deletes, and what to say of that. To refuse the start would darken its cells."""
    if not (last and file.shared):
        return Edition(file.shared), ""
    if not (lost := _lost(file, last)):
        return carried_over(file.shared, [last]), ""
    spared = sparing(last.settings, file.shared, lost)
    for settings in spared, spared | {key: last.settings[key] for key in ("servers", "cells")}:
        with suppress(UserError):  # a new server may have the address of a spared cell's home
            check_addresses(file.fleet(Edition(settings)))
            return carried_over(settings, [last]), _unnamed(file, lost)
    return Edition({}), _unnamed(file, lost)  # so the server waits for an edition


def _as_it_ran(file: FleetFile, last: Edition) -> Fleet:
    """But for `riders`, which is invalid if the secret has been turned off since."""
    return file.fleet(replace(last, settings=last.settings | {"riders": None}))


def _lost(file: FleetFile, last: Edition) -> list[str]:
    return losses(_as_it_ran(file, last), file.fleet(Edition(file.shared)))


def _unnamed(file: FleetFile, lost: list[str]) -> str:
    command = f"draftcell apply --deleting {' '.join(lost)}"
    return f"an edit of {file.path} deletes saved sessions, which only `{command}` does"
