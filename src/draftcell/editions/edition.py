"""An edition is one version of the settings that all servers share. A machine's own file adds its credentials.

Each edition names all that came before it, and a server takes only one that follows its own. So nothing but an edit
that knew of the last can undo it: not a restored store, an old disk or a wrong date.
"""

import os
import re
import secrets
import socket
import time
import tomllib
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import psutil
from msgspec import Struct
from msgspec.structs import replace

from draftcell.settings import Fleet, OwnSettings, edition_number, first_station, placed, placed_own
from draftcell.tomlfile import converted, read_toml

OWN_KEYS = OwnSettings.__struct_fields__
KEPT_FLEETS = 4


class Edition(Struct, frozen=True):
    settings: dict[str, Any]  # as in the file, so its paths count from each machine's own folder
    id: str = ""  # none for a fleet file that has not been applied, which every edition follows
    past: tuple[str, ...] = ()
    made: str = ""  # by whom, and when
    # Servers that a change of model passed over, each with the number of the edition whose model it must have.
    overdue_at: dict[str, int] = {}
    same_as: tuple[str, ...] = ()  # those of its past since which the settings have not changed
    removed: tuple[str, ...] = ()  # the servers that it or an earlier edit took out of the fleet
    stations: dict[int, str] = {}  # by cell: a name that it keeps, though the settings no longer give it
    own_stations: dict[str, str] = {}  # by server: the station that stays its own, though they would give it another

    def follows(self, other: "Edition") -> bool:
        return other.id in self.past if other.id else bool(self.id)


def next_edition(settings: dict[str, Any], earlier: Sequence[Edition], overdue: Iterable[str] = ()) -> Edition:
    past = tuple(dict.fromkeys(name for each in earlier for name in (*each.past, each.id) if name))
    number = max(map(edition_number, past), default=0) + 1
    overdue_at = dict(sorted(pair for each in earlier for pair in each.overdue_at.items()))
    overdue_at |= dict.fromkeys(overdue, number)
    same = (name for each in earlier if each.settings == settings for name in (*each.same_as, each.id) if name)
    identity = f"{number}-{secrets.token_hex(4)}"
    kept = carried_over(settings, earlier)
    return replace(kept, id=identity, past=past, made=by_whom(), overdue_at=overdue_at, same_as=tuple(same))


def carried_over(settings: dict[str, Any], earlier: Sequence[Edition]) -> Edition:
    """These settings, with all that only the editions before them can tell."""
    named = Edition(settings, removed=removed_by(settings, earlier), stations=kept_stations(settings, earlier))
    return replace(named, own_stations=kept_own_stations(named, earlier))


def removed_by(settings: dict[str, Any], earlier: Iterable[Edition]) -> tuple[str, ...]:
    """The servers that are gone once these settings replace those editions.

    Only an edit removes a server. Settings that never had a name say nothing of it, since they may just be old.
    """
    known = {name for each in earlier for name in (*each.removed, *server_names(each.settings))}
    return tuple(sorted(known - server_names(settings)))


def server_names(settings: dict[str, Any]) -> set[str]:
    return {server["name"] for server in settings.get("servers", ())}


def kept_stations(settings: dict[str, Any], earlier: Sequence[Edition]) -> dict[int, str]:
    """The cells that name no station, and had another name than their home's. Each keeps that name.

    Apps find a cell by it. Were it to follow a new home, the cell would be given riders of that home's own station.
    """
    names: dict[int, str] = {}
    for edition in earlier:
        names |= _station_names(edition)
    unnamed = [cell for cell in settings.get("cells", ()) if "station" not in cell and cell["id"] in names]
    return {cell["id"]: names[cell["id"]] for cell in unnamed if names[cell["id"]] != cell["home"]}


def kept_own_stations(new: Edition, earlier: Sequence[Edition]) -> dict[str, str]:
    """The servers that these settings alone would give another station than they had. Each keeps the one it had.

    Apps and gateways that name no station get their server's own, so it must not change when a cell moves there.
    A server whose cell has moved away keeps that station, unless it has become the home of another.
    """
    own_cells: dict[str, list[int]] = {}
    for edition in earlier:
        names = _station_names(edition)
        for server, station in _own_stations(edition).items():
            own_cells[server] = [cell for cell, name in names.items() if name == station]
    names, homes, by_settings = _station_names(new), _homes(new), _own_stations(new)
    kept = {}
    for server in (each["name"] for each in new.settings.get("servers", ()) if "station" not in each):
        cells = [cell for cell in own_cells.get(server, ()) if cell in names]
        if server in homes.values():
            cells = [cell for cell in cells if homes[cell] == server]
        if cells and names[cells[0]] != by_settings.get(server):
            kept[server] = names[cells[0]]
    return kept


def _station_names(edition: Edition) -> dict[int, str]:
    cells = edition.settings.get("cells", ())
    return {cell["id"]: cell.get("station", cell["home"]) for cell in cells} | edition.stations


def _homes(edition: Edition) -> dict[int, str]:
    return {cell["id"]: cell["home"] for cell in edition.settings.get("cells", ())}


def _own_stations(edition: Edition) -> dict[str, str]:
    """Of the servers that have a reason for theirs. One that was never a home gets the first for want of one."""
    names, homed = _station_names(edition), defaultdict[str, list[str]](list)
    for cell, home in _homes(edition).items():
        homed[home].append(names[cell])
    first = {server: first_station(server, stations) for server, stations in homed.items()}
    given = {each["name"]: each["station"] for each in edition.settings.get("servers", ()) if "station" in each}
    return first | given | edition.own_stations


def by_whom() -> str:
    user = os.environ.get("SUDO_USER") or psutil.Process().username()
    return f"by {user}@{socket.gethostname()} on {time.strftime('%Y-%m-%d at %H:%M UTC', time.gmtime())}"


def latest(editions: list[Edition]) -> list[Edition]:
    """Those that no other follows. There are several only if one was made while another could not be found."""
    return [each for each in editions if not any(other.follows(each) for other in editions)]


class FleetFile:
    """A fleet file as it was read. That of a server that joins has only the machine's own keys."""

    def __init__(self, path: Path) -> None:
        self.path, document = path, read_toml(path, dict)
        self._as_read = document
        self._fleets: deque[tuple[Edition, Fleet]] = deque(maxlen=KEPT_FLEETS)
        self._own = {key: value for key, value in document.items() if key in OWN_KEYS}
        self.own = placed_own(converted(self._own, OwnSettings, path), path)
        self.shared = {key: value for key, value in document.items() if key not in (*OWN_KEYS, "edition")}
        self.base: str = converted(document, Fleet, path).edition if self.shared else ""
        self.applied = bool(self.base or not self.shared)  # so the record store may have something newer

    def fleet(self, edition: Edition) -> Fleet:
        """The last few are kept, since a reload asks for each several times, and a large one takes 10 ms to check."""
        for known, fleet in tuple(self._fleets):
            if known == edition:
                return fleet
        source = f"edition {edition.id}" if edition.id else self.path
        fleet = placed(converted(self.document(edition), Fleet, source), self.path)
        if edition.removed:
            fleet = replace(fleet, removed=(*fleet.removed, *edition.removed))
        self._fleets.append((edition, fleet))
        return fleet

    def document(self, edition: Edition) -> dict[str, Any]:
        document: dict[str, Any] = ({"edition": edition.id} if edition.id else {}) | self._own | edition.settings
        if kept := {cell: {"station": name} for cell, name in edition.stations.items()}:
            document["cells"] = [cell | kept.get(cell["id"], {}) for cell in document["cells"]]
        if own := {server: {"station": name} for server, name in edition.own_stations.items()}:
            document["servers"] = [server | own.get(server["name"], {}) for server in document["servers"]]
        return document

    def note_base(self, edition: str) -> str:
        """Change that one line, and leave the operator's comments and line ends. Returns any reason why not."""
        by_hand = f'cannot write {self.path}, so put edition = "{edition}" at its top'
        try:
            whole = self.path.read_bytes().decode()
            text, line = whole.removeprefix("\ufeff"), f'edition = "{edition}"'
            if (before := tomllib.loads(text)) != self._as_read:  # it may be an older copy, which must not pass for new
                advice = "Take in what `draftcell settings` prints"
                return f"{self.path} changed meanwhile, so it was not marked as an edit of edition {edition}. {advice}"
            if "edition" in before:
                after = re.sub(r"""(?m)^[ \t]*edition[ \t]*=[ \t]*("[^"]*"|'[^']*')""", line, text, count=1)
            else:
                after = line + ("\r\n" if "\r\n" in text else "\n") + text
            if (right := tomllib.loads(after) == before | {"edition": edition}) and after != text:
                with self.path.open("r+b") as file:  # so that a full disk cannot leave it empty
                    file.write((whole.removesuffix(text) + after).encode())
                    file.truncate()
        except (OSError, ValueError):
            return by_hand
        return "" if right else by_hand
