"""The options that `chat` and `gateway` share: where the cell is, who is asking, and with which models."""

import asyncio
import contextlib
import secrets
import ssl
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, cached_property, partial
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from draftcell.cli.authority import TrustingNetwork
from draftcell.cli.options import LOCAL_FLEET, Seconds, within
from draftcell.cli.screen import printable
from draftcell.cli.token_file import TokenFile, is_staff
from draftcell.client import Client, ClientError, find_station, load_drafter, load_text
from draftcell.client.credential import TokenSource
from draftcell.client.errors import DeniedError, OtherModelError
from draftcell.client.phone import check_station
from draftcell.client.station import find_model
from draftcell.editions.edition import FleetFile
from draftcell.errors import UserError
from draftcell.gateway.stations import CellModel, Stations
from draftcell.models.base import Drafter, RankedDrafter
from draftcell.models.load import STAND_IN, for_many_users, is_table
from draftcell.models.names import VLLM, wording_of
from draftcell.models.ngrams.drafter import NgramDrafter
from draftcell.models.ngrams.table import NgramTable
from draftcell.models.standin.drafter import HashDrafter
from draftcell.models.text import Text, template_sum
from draftcell.net.clock import RealClock
from draftcell.net.credentials import Credentials
from draftcell.ports import Clock
from draftcell.protocol.wording import Wording
from draftcell.settings import Fleet, ModelSettings, OwnSettings, cell_urls, load_fleet

LOCAL_SERVERS = ["ws://127.0.0.1:7400", "ws://127.0.0.1:7403", "ws://127.0.0.1:7406"]
STAND_IN_TOKENS_S = 60.0
STAND_IN_AGREEMENT = 0.8
RIDERS_SLOT_S = 0.002


@Parameter(name="*")
@dataclass(kw_only=True)
class ConnectionOptions:
    url: str | None = None
    """The fleet's URL, such as https://help.example, which gives a station's cell, servers, model and drafter."""
    server: list[str] | None = None
    """A server of the cell, as ws://HOST:PORT or wss://HOST:PORT; may be repeated."""
    fleet: Path | None = None
    """The fleet file that gives the servers, model, TLS and credentials. Default: that of `draftcell up`."""
    cell: Annotated[int, within(0, 2**31 - 1)] = 0
    """The cell's number."""
    token_file: Path | None = None
    """A file of phone tokens from the operator, one a line. Replace it at any time to renew them."""
    ca: Path | None = None
    """The certificate authority for wss://, if the system does not know it."""
    model: str | None = None
    """The cell's model, for its tokenizer and chat template. Default: the stand-in."""
    drafter: str | None = None
    """A file from `draftcell ngrams`, a small model with the same tokenizer, or "none"."""
    patience_s: Seconds = 15.0
    """Give a reply up after this long without progress from the cell."""


class Phones:
    """The options, checked and filled in, as a source of clients."""

    def __init__(self, options: ConnectionOptions, stations: Sequence[str] = ()) -> None:
        local = not (options.server or options.url) and LOCAL_FLEET.exists()
        self._fleet_file = options.fleet or (LOCAL_FLEET if local else None)
        file = None if self._fleet_file is None else FleetFile(self._fleet_file)
        own = OwnSettings() if file is None else file.own
        # A server's own file has only its credentials, and those are enough beside the fleet's URL.
        fleet = None if file is None or (options.url and not file.shared) else load_fleet(file.path)
        self._options = options
        self._target = fleet.model if fleet else ModelSettings()
        ca = options.ca or (own.tls.ca if own.tls else None)
        # A fleet's own authority is for its servers' ports. A URL for phones may be a proxy's, with a public one.
        proxied = options.url is not None or (fleet is not None and any(server.url for server in fleet.servers))
        self._network = TrustingNetwork(Path(ca), public_too=proxied and options.ca is None) if ca else None
        self.tokens = None if options.token_file is None else TokenFile(options.token_file)
        self._issuer = Credentials(None if self.tokens else own.secret_file)
        self._staff_tokens: TokenFile | None = None
        self._published: NgramTable | None = None
        self._names: dict[int, str] = {}  # of the cells' stations
        self._filed: set[int] = set()  # the cells whose servers the fleet file gave
        self._last_primary = ""
        self._finding: dict[int, asyncio.Task[int]] = {}
        if options.url is None:
            self._read_stations(fleet, stations)
        elif options.server or options.cell:
            raise UserError("--url finds the cell and its servers, so give --station in place of --cell and --server")
        else:
            try:
                asyncio.run(self._find_stations(options.url, stations or [""]))
            except (ClientError, ValueError) as error:
                raise UserError(printable(str(error))) from None
        self.model, self.text, self.stations.load = self.stations.model.name, self.stations.model.text, self._load
        self.drafter = options.drafter or (STAND_IN if self.model == STAND_IN else "none")

    @property
    def _tls(self) -> ssl.SSLContext | None:
        return None if self._network is None else self._network.current_tls()

    def _read_stations(self, fleet: Fleet | None, stations: Sequence[str]) -> None:
        options = self._options
        servers = {options.cell: LOCAL_SERVERS}
        if fleet is not None:
            servers = {cell.id: cell_urls(fleet, cell.id) for cell in fleet.cells}
            self._names = {cell.id: cell.station_name for cell in fleet.cells}
        given = dict(map(_station, stations)) | ({options.cell: options.server} if options.server else {})
        self._filed = servers.keys() - given
        servers |= given
        if options.cell not in servers:
            raise UserError(f"{self._fleet_file}: cells: there is no cell {options.cell}")
        settings = dict.fromkeys(servers, self._target)
        if fleet is not None and fleet.pilot is not None:
            settings |= {cell.id: fleet.pilot.model for cell in fleet.pilot_cells()}
        self._target, self.stations, text_of = settings[options.cell], Stations(servers, options.cell), cache(load_text)
        for number, model in settings.items():
            name = options.model if options.model and model.name == self._target.name else model.name
            context_tokens = model.context_tokens if name == model.name != STAND_IN else None
            with self._unless_elsewhere(number):
                text = text_of(name)
                wording = wording_of(model.name, text, model.context_tokens) if fleet else Wording(template_sum(text))
                self.stations.models[number] = CellModel(name.removeprefix(VLLM), text, context_tokens, wording)

    def _unless_elsewhere(self, cell: int) -> contextlib.AbstractContextManager[None]:
        """A model that this machine lacks stops only a move to its cell, if that is another."""
        return contextlib.nullcontext() if cell == self.stations.cell else contextlib.suppress(UserError)

    async def _find_stations(self, url: str, names: Sequence[str]) -> None:
        options, token = self._options, self._credential(0)
        found = [await find_station(url, name, token, tls=self._tls, patience_s=options.patience_s) for name in names]
        first, cells = found[0], {name: each.cell for name, each in zip(names, found, strict=True) if name}
        self.stations = Stations({each.cell: each.servers for each in found}, first.cell, cells)
        self._names = {each.cell: each.name for each in found}
        texts: dict[str, Text | None] = {}
        for each in found:
            named = options.model if each.model == first.model else None
            with self._unless_elsewhere(each.cell):
                if (key := repr((each.model, each.files))) not in texts:
                    texts[key] = load_text(named) if named else await each.text()
                if (text := texts[key]) is None:
                    advice = "install it here, and name it with --model"
                    raise UserError(printable(f"the fleet's model is {each.model}: {advice}"))
                wording = wording_of(each.model, text, each.context_tokens or 0)
                self.stations.models[each.cell] = CellModel(named or each.model, text, each.context_tokens, wording)
        self._published = None if options.drafter else await first.ngrams()

    async def _load(self, other: OtherModelError) -> CellModel:
        model = await self._given_model(other)
        if self._options.model and model.text.tokenizer != self.stations.model.text.tokenizer:
            raise DeniedError(printable(f"the cell's model, {model.name}, has another tokenizer than --model"))
        return model

    async def _given_model(self, other: OtherModelError) -> CellModel:
        """The model that a cell has named. Only a fleet file has its whole name, or may name a plug-in.

        So the file is read again even if the model looks like the last, which may have had another folder.
        """
        last = self.stations.model
        described = self._may_be(last.wording, other.wording)
        named_by_hand = described and self._options.model
        if not named_by_hand and (filed := await asyncio.to_thread(self._filed_model, other.wording)) is not None:
            return filed
        if described:
            return last._replace(wording=other.wording)
        found = await find_model(other, self._credential(0), self._tls, self._options.patience_s)
        try:
            text = last.text if 0 != last.wording.template == other.wording.template else await found.text()
        except UserError as error:
            raise DeniedError(printable(str(error))) from None
        if text is None:
            raise DeniedError(
                printable(f"the cell's model is now {found.model}: start again, and name it with --model")
            )
        name = last.name if last.wording.name == other.wording.name else found.model
        return CellModel(name, text, found.context_tokens, other.wording)

    def _may_be(self, ours: Wording, given: Wording) -> bool:
        """A model that is known only by its template is taken for the first that a cell names."""
        if ours.name:
            return ours.fits(given)
        return given.template == ours.template and not any(each.name for each in self.stations.known)

    def _filed_model(self, wording: Wording) -> CellModel | None:
        with contextlib.suppress(UserError):  # the file or the model may not be on this machine
            fleet = load_fleet(self._fleet_file) if self._fleet_file else None
            for model in filter(None, (fleet.model, fleet.pilot.model if fleet.pilot else None) if fleet else ()):
                if wording_of(model.name, None).fits(wording):
                    last = self.stations.model
                    text = last.text if last.name == model.name and last.wording.fits(wording) else None
                    text = text or for_many_users(model.name, None)
                    if wording_of(model.name, text, wording.context_tokens) == wording.of_any_engine():
                        most = None if model.name == STAND_IN else wording.context_tokens
                        return CellModel(model.name.removeprefix(VLLM), text, most, wording)
        return None

    async def _locate(self, cell: int) -> tuple[Sequence[str], int]:
        """An edit may have given the cell other addresses, or removed it. Phones that ask together share one look."""
        if cell not in self._finding or self._finding[cell].done():
            self._finding[cell] = asyncio.create_task(self._find_again(cell))
        present = await asyncio.shield(self._finding[cell])
        self.stations.renumber(cell, present)
        return self.stations.servers[present], present

    async def _find_again(self, cell: int) -> int:
        with contextlib.suppress(ClientError, UserError):
            if (url := self._options.url) is not None:
                token, patience_s = self._credential(0), self._options.patience_s
                found = await find_station(url, self._names[cell], token, tls=self._tls, patience_s=patience_s)
                self.stations.servers = {**self.stations.servers, found.cell: found.servers}
                self._names[found.cell] = found.name
                return found.cell
            if self._fleet_file is not None and cell in self._filed:
                fleet = load_fleet(self._fleet_file)
                alike = {each.id: each.station_name for each in fleet.cells if each.station_name == self._names[cell]}
                self._filed |= alike.keys() - self.stations.servers
                self._names |= alike
                filed = {each.id: cell_urls(fleet, each.id) for each in fleet.cells if each.id in self._filed}
                self.stations.servers = {**self.stations.servers, **filed}
                return cell if cell in filed else min(alike, default=cell)
        return cell

    def hire(self, count: int, token_file: Path | None) -> int:
        """How many staff phones there are. A cell takes any other token for a rider's, so none is let through."""
        if token_file is not None:
            tokens = self._staff_tokens = TokenFile(token_file, staff=True)
            if count > len(tokens):
                raise UserError(f"--staff-phones {count}: each needs a token, and {token_file} has {len(tokens)}")
            return count or len(tokens)
        if count and not is_staff(self._issuer.issue("phone", "staff", staff=True)):
            raise UserError("--staff-phones needs a fleet file with a secret_file, or else give --staff-token-file")
        return count

    def _credential(self, number: int, staff: bool = False) -> TokenSource:
        tokens = self._staff_tokens if staff else self.tokens
        return partial(tokens.current, number) if tokens else partial(self._issue, secrets.token_hex(4), staff)

    @property
    def drafts_with_a_model(self) -> bool:
        return self.drafter not in (STAND_IN, "none") and not is_table(self.drafter)

    def client(self, number: int = 0, staff: bool = False, remember: bool = False) -> Client:
        """Call inside the event loop. With a token file, `number` picks the token.

        Say `remember` if a later run may repeat its requests. Without a token file, that run has another name.
        """
        try:
            drafter = self._new_drafter(number)
        except ValueError as error:
            raise UserError(str(error)) from None
        return self._client(self._credential(number, staff), drafter, remember and self.tokens is not None)

    def riders_client(self, credential: str | TokenSource) -> Client:
        """For a rider who calls a station's gateway. It drafts nothing, since that would use the station's cores."""
        return self._client(credential, None, remember=False, wired=True, clock=self._riders_clock)

    def follow(self, linked: Client) -> None:
        """Later phones dial that one's primary first. The cell's home may have hung, and would cost each a wait."""
        self._last_primary = linked.known_servers[0]

    @cached_property
    def _riders_clock(self) -> Clock | None:
        """Each of a thousand phones sets four timers a second, and the event loop's own are dear."""
        if sys.platform != "linux":
            return None
        from draftcell.net.wheel import Wheel

        return Wheel(RIDERS_SLOT_S)

    def _client(
        self,
        credential: str | TokenSource,
        drafter: Drafter | RankedDrafter | None,
        remember: bool,
        wired: bool = False,
        clock: Clock | None = None,
    ) -> Client:
        try:
            return Client(
                sorted(self.stations.servers[self.stations.cell], key=lambda url: url != self._last_primary),
                credential,
                cell=self.stations.cell,
                text=self.text,
                drafter=drafter,
                tls=self._tls,
                network=self._network,
                patience_s=self._options.patience_s,
                locate=self._locate,
                remember=remember,
                wired=wired,
                clock=clock,
            )
        except ValueError as error:
            raise UserError(str(error)) from None

    def _issue(self, name: str, staff: bool) -> str:
        """The fleet file is read again, since the secret may have been rotated."""
        if self._fleet_file is not None:
            with contextlib.suppress(UserError):  # it is being replaced, and the secret in hand may still be good
                self._issuer = Credentials(FleetFile(self._fleet_file).own.secret_file)
        return self._issuer.issue("phone", name, staff=staff)

    def _new_drafter(self, number: int) -> Drafter | RankedDrafter | None:
        if self._published is not None:
            return NgramDrafter(self._published, self.text)
        if self.drafter == STAND_IN:
            return HashDrafter(RealClock(), self._target.seed, number, STAND_IN_TOKENS_S, STAND_IN_AGREEMENT)
        return None if self.drafter == "none" else load_drafter(self.drafter, text=self.text)


def _station(option: str) -> tuple[int, list[str]]:
    cell, _, urls = option.partition("=")
    try:
        check_station(urls.split(","), int(cell))
    except ValueError as error:
        raise UserError(f"--station {option}: must be CELL=URL,URL, or a name if --url is given: {error}") from None
    return int(cell), urls.split(",")
