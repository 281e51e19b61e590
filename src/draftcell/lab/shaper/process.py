"""The shaper process: a TCP proxy that holds one cell's phones to the uplink's rules."""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

import aiofastnet
import msgspec

from draftcell.enforcer.listener import ControlListener
from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.phones.lateness import SLOT_S, Lateness
from draftcell.lab.shaper.preamble import Address, parse_address, preamble_decoder
from draftcell.lab.shaper.proxy import PhoneEnd
from draftcell.lab.shaper.uplink import Pipe, RadioUplink
from draftcell.net.wheel import Wheel
from draftcell.settings import Fleet
from draftcell.uplink.control_port import ControlPort

STRANDED_S = 15.0  # after which a server's TCP gives up
MOST_LINKS = 16_384
EVERYWHERE = ("0.0.0.0", "::")

log = logging.getLogger(__name__)


class Shaper:
    def __init__(self, fleet: Fleet, cell: int, history: Path | None, via: dict[str, str] | None = None) -> None:
        self._via = {address: parse_address(other) for address, other in (via or {}).items()}
        self._listener = ControlListener(fleet, cell)
        self._cell = cell
        self._credentials = self._listener.security.credentials
        self._clock = Wheel(SLOT_S)
        self._uplink = RadioUplink(self._listener.settings, self._clock)
        self._table = ControlPort(cell, self._uplink, self._record)
        self._phones: set[PhoneEnd] = set()
        self._on_air, self._silent = True, False
        try:
            self._history = History(history) if history else None
            self._forgotten = _standing_shares(history) if history else set()
        except OSError as error:
            raise UserError(f"{history}: cannot open the history: {error.strerror}") from None
        self._take_servers(fleet)

    @asynccontextmanager
    async def serving(self, listen: Address) -> AsyncIterator[None]:
        host, port = listen[0] if listen[0] in EVERYWHERE else self._listener.host, self._listener.port
        self._credentials.check_listening(listen[0])
        control = await self._listener.listen(self._table, host)
        try:
            # uvloop's own listener accepts one connection in each turn of the loop, and a crowd's dials would time out.
            phones = await aiofastnet.create_server(asyncio.get_running_loop(), self._accept, *listen, backlog=4096)
        except OSError as error:
            raise UserError(f"cannot listen: {error.strerror}") from None
        log.info("cell %d takes phones on %s:%d and shares on %s:%d", self._cell, *listen, host, port)
        lateness = Lateness(self._clock, 0)
        with closing(control), closing(phones):
            yield
        figures = lateness.stop()
        self.go_dark()
        self._clock.close()
        if self._history:
            self._history.add(self._clock.time(), "load", of="shaper", **figures)
            self._history.close()

    def reload(self, fleet: Fleet) -> None:
        self._listener.reload(fleet)
        self._take_servers(fleet)

    def _take_servers(self, fleet: Fleet) -> None:
        """Only the servers' phone ports can be reached, so this is no open proxy."""
        servers = {f"{server.host}:{server.port}": (server.host, server.port) for server in fleet.servers}
        self._servers = {name: self._via.get(name, address) for name, address in servers.items()}

    def go_dark(self) -> None:
        """Cut every phone connection, and fail new ones until `restore`."""
        self._on_air = False
        for phone in list(self._phones):
            phone.cut()

    def restore(self) -> None:
        self._on_air = True

    def silence(self, on: bool) -> None:
        """A blackout. Phones' connections stay open, and carry nothing."""
        self._silent = on
        for phone in list(self._phones):
            phone.silence(on)

    def strand(self) -> None:
        """Every phone has a new address. Its open connections never carry anything again, and new ones work."""
        for phone in list(self._phones):
            phone.stranded = True
            phone.silence(True)
            asyncio.get_running_loop().call_later(STRANDED_S, phone.cut)

    def _accept(self) -> PhoneEnd:
        return PhoneEnd(self._route, self._phones, self._silent)

    def _route(self, line: bytes) -> tuple[Pipe, Address, bool] | None:
        if not self._on_air or len(self._phones) > MOST_LINKS:
            return None
        try:
            preamble = preamble_decoder.decode(line)
        except (msgspec.DecodeError, UnicodeError):
            return None
        server = self._servers.get(preamble.server)
        if not server or self._credentials.subject("phone", preamble.credential or preamble.phone) != preamble.phone:
            return None
        pipe = self._uplink.open(
            preamble.phone, preamble.channel, preamble.round_trip_ms, preamble.fading, preamble.seed
        )
        return pipe, server, preamble.confirm

    def _record(self, epoch: int, shares: dict[str, float], whole: bool) -> None:
        if self._history:
            shares, self._forgotten = dict.fromkeys(self._forgotten, 0.0) | shares, set()
            self._history.add(self._clock.time(), "shares", cell=self._cell, epoch=epoch, set=shares, whole=whole)
            self._history.flush()


def _standing_shares(history: Path) -> set[str]:
    """Who held a share when an earlier shaper stopped. The next event takes those away, so the history adds up."""
    shares: dict[str, float] = {}
    with history.open("rb") as lines:
        for line in lines:
            try:
                shares |= msgspec.json.decode(line, type=dict).get("set", {})
            except (msgspec.DecodeError, UnicodeError):
                continue  # the line that it was writing
    return {phone for phone, share in shares.items() if share}
