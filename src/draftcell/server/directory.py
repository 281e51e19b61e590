"""What a phone that knows only a URL and a station's name is told. Every server can answer for the whole fleet."""

from collections.abc import Mapping
from hashlib import sha256

from draftcell.models.load import STAND_IN
from draftcell.models.names import shown_name
from draftcell.protocol.phone import DENIED, File, Found
from draftcell.protocol.wording import Wording
from draftcell.settings import CellSettings, Fleet, ModelSettings, cell_urls, plain_name

MOST_BETTER = 3


class Directory:
    """One fleet file's stations, and the files that were published with it."""

    def __init__(
        self,
        fleet: Fleet,
        me: str,
        model: ModelSettings,
        tokenizer: int,
        files: Mapping[str, File],
        pilot: bool = False,
        wording: Wording | None = None,
    ) -> None:
        """`model` is the one that this server has loaded, which may be the `pilot`'s."""
        self._pilot, self._wording = pilot, wording
        self._pilot_cells, self._pilot_servers = fleet.pilot_cells(), fleet.pilot_servers()
        self._fleet = fleet
        self._model = model
        self._tokenizer = tokenizer
        self._files = dict(files)
        self._cells: dict[str, list[CellSettings]] = {}
        for cell in fleet.cells:
            self._cells.setdefault(plain_name(cell.station_name), []).append(cell)
        if (own := fleet.own_station(me)) is not None:
            self._cells[""] = self._cells[plain_name(own)]

    def __call__(self, station: str, rider: str) -> Found | str:
        """The answer, or the reason to close the link with."""
        if (cells := self._cells.get(plain_name(station))) is None:
            return f"{DENIED}there is no station named {station}"
        # A rider's sessions are in one of a hub's cells, so it must always be given that one. Under this hash, a new
        # cell takes only its own part of the riders.
        cell = max(cells, key=lambda cell: sha256(f"{cell.id} {rider}".encode()).digest())
        servers, model = cell_urls(self._fleet, cell.id), self._model
        context = 0 if model.name == STAND_IN else model.context_tokens
        own = shown_name(model.name), self._tokenizer, context, self._files
        found = Found(cell.station_name, cell.id, servers, *own, wording=self._wording)
        if (piloted := cell in self._pilot_cells) != self._pilot:
            names = self._pilot_servers if piloted else self._fleet.candidates(cell)
            others = (self._fleet.server(name) for name in names if (name in self._pilot_servers) == piloted)
            found.better = [self._fleet.phone_url(server) for server in others if server][:MOST_BETTER]
        return found
