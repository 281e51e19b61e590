"""Until a fleet's first `apply`, each server runs on its own fleet file.

Only `apply` can be told that a deletion is meant, so no edit of that file may make one.
"""

from contextlib import suppress
from typing import Any

from draftcell.editions.edition import Edition, FleetFile, kept_stations, removed_by
from draftcell.editions.edits import losses, sparing
from draftcell.errors import UserError
from draftcell.settings import check_addresses


def for_reload(file: FleetFile, last: Edition) -> Edition:
    if lost := _lost(file, last):
        raise UserError(_unnamed(file, lost))
    return _after(last, file.shared)


def for_start(file: FleetFile, last: Edition | None) -> tuple[Edition, str]:
    """All of the edit but what deletes, and what to say of that. To refuse the start would darken its cells."""
    if not (last and file.shared):
        return Edition(file.shared), ""
    if not (lost := _lost(file, last)):
        return _after(last, file.shared), ""
    spared = sparing(last.settings, file.shared, lost)
    for settings in spared, spared | {key: last.settings[key] for key in ("servers", "cells")}:
        with suppress(UserError):  # a new server may have the address of a spared cell's home
            check_addresses(file.fleet(Edition(settings)))
            return _after(last, settings), _unnamed(file, lost)
    return Edition({}), _unnamed(file, lost)  # so the server waits for an edition


def _after(last: Edition, settings: dict[str, Any]) -> Edition:
    return Edition(settings, removed=removed_by(settings, [last]), stations=kept_stations(settings, [last]))


def _lost(file: FleetFile, last: Edition) -> list[str]:
    before = Edition(last.settings | {"riders": None})  # which is invalid if the secret has been turned off since
    return losses(file.fleet(before), file.fleet(Edition(file.shared)))


def _unnamed(file: FleetFile, lost: list[str]) -> str:
    command = f"draftcell apply --deleting {' '.join(lost)}"
    return f"an edit of {file.path} deletes saved sessions, which only `{command}` does"
