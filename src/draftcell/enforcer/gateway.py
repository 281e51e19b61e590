"""Linux shapes only what leaves a device, so phones' packets are sent through an IFB device as they come in."""

import asyncio
import logging
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from ipaddress import IPv4Address
from typing import NoReturn

from draftcell.enforcer.classes import MORE_TAGS, TAGS, Classes
from draftcell.errors import UserError
from draftcell.protocol.limits import FLOOR_SHARE
from draftcell.settings import CellSettings

IPV4 = 0x0800
PREFERENCES = dict(enumerate((IPV4, *TAGS), 7403))  # one for each protocol; the phones' device may have other filters
FOR_JOINING = 0.25  # of each share above the floor; or one phone that filled the uplink would keep all others out
LOOK_EVERY_S = 1.0
QUEUE_PACKETS = 8  # in each of a phone's queues, which a thin share takes seconds to empty
# u32 looks for the port at a fixed place. It is not there if the header is longer than five words, and a fragment may
# have none. So a packet with any of these bits is shaped whatever its port.
PORT_HIDDEN = ("u8 8 8 at 0", "u8 2 2 at 0", *(f"u16 {1 << bit:#x} {1 << bit:#x} at 6" for bit in range(14)))

log = logging.getLogger(__name__)


class KernelShaper:
    """Owns one cell's rules in the kernel. Changes that come while `tc` is running are applied together afterwards."""

    def __init__(self, cell: CellSettings, device: str, ports: Iterable[int]) -> None:
        self._ports = set(ports)  # at any address, since only the phones know by which they reach a server
        self._cell = cell
        self._device = device
        self._ifb = f"dcell{cell.id}"
        self._classes = Classes(self._ifb, cell.capacity_mbit_s)
        self._shares: dict[str, int] = {}
        self._linked: dict[str, str] = {}
        self._placed: dict[str, str] = {}  # a phone with a share keeps its last address while it dials again
        self._waiting: list[Callable[[str], object]] = []
        self._news = asyncio.Event()
        self._working = asyncio.Lock()
        self._changed = self._broken = False

    def set_shares(self, changes: dict[str, int]) -> None:
        self._changed |= bool(changes)
        for phone, share in changes.items():
            if share:
                self._shares[phone] = share
            else:
                self._shares.pop(phone, None)

    def locate(self, addresses: dict[str, str], whole: bool) -> list[str]:
        self._changed |= bool(addresses)
        if whole:
            self._linked.clear()
        for phone, address in addresses.items():
            self._linked.pop(phone, None)
            with suppress(ValueError):
                if not (parsed := IPv4Address(address)).is_loopback:
                    self._linked[phone] = str(parsed)
        return [phone for phone, address in addresses.items() if address and phone not in self._linked]

    def when_in_force(self, callback: Callable[[str], object]) -> None:
        self._waiting.append(callback)
        self._news.set()

    def serve(self, cell: CellSettings, ports: Iterable[int]) -> None:
        """Shape the traffic to these ports instead, and to that cell's capacity."""
        if (ports := set(ports), cell.capacity_mbit_s) != (self._ports, self._cell.capacity_mbit_s):
            self._ports, self._cell, self._broken = ports, cell, True
            self._news.set()

    async def watch(self) -> NoReturn:
        """Without the filters no share binds, and without the IFB device no phone gets in. Neither fails a change."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            async with self._working:
                filters = ifb = ""
                with suppress(UserError):
                    filters = await _run("tc", "filter", "show", "dev", self._device, "ingress")
                    ifb = await _run("ip", "link", "show", "dev", self._ifb, "up")
                if any(f"pref {preference} " not in filters for preference in PREFERENCES) or "qdisc htb" not in ifb:
                    self._broken = True
                    self._news.set()

    async def set_up(self) -> None:
        """Replaces whatever an earlier process left."""
        device, ifb = self._device, self._ifb
        await _run("ip", "link", "show", "dev", device)
        await self.take_down()
        await _run("ip", "link", "add", "name", ifb, "up", "txqueuelen", str(QUEUE_PACKETS), "type", "ifb")
        self._classes, self._changed = Classes(ifb, self._cell.capacity_mbit_s), True
        await _batch(self._classes.set_up())
        if not await _run("tc", "qdisc", "show", "dev", device, "ingress"):
            await _run("tc", "qdisc", "add", "dev", device, "ingress")
        ports = (*(f"ip dport {port} 0xffff" for port in sorted(self._ports)), *PORT_HIDDEN)
        plain = [f"match ip protocol 6 0xff match {port}" for port in ports]
        tagged = [*(f"match u16 {IPV4:#x} 0xffff at -2 {match}" for match in plain), *MORE_TAGS]
        redirect = f"action mirred egress redirect dev {ifb}"
        await _batch(
            f"filter add dev {device} ingress protocol {protocol:#x} prio {preference} u32 {match} {redirect}"
            for preference, protocol in PREFERENCES.items()
            for match in (tagged if protocol in TAGS else plain)
        )

    async def take_down(self) -> None:
        for preference in PREFERENCES:
            with suppress(UserError):
                await _run("tc", "filter", "del", "dev", self._device, "ingress", "prio", str(preference))
        with suppress(UserError):
            await _run("ip", "link", "del", "dev", self._ifb)

    async def follow(self) -> NoReturn:
        """After a failure the kernel's state is unknown, so the next message sets everything up afresh."""
        trouble = ""
        while True:
            await self._news.wait()
            self._news.clear()
            waiting, self._waiting, before = self._waiting, [], trouble
            try:
                async with self._working:
                    await self._apply()
                trouble = ""
            except UserError as error:
                self._broken, trouble = True, str(error)
            if trouble != before:
                log.warning("%s", trouble or "the shares are in force again")
            for callback in waiting:
                callback(trouble)

    async def _apply(self) -> None:
        if self._broken:
            self._broken = False
            await self.set_up()
        if not self._changed:
            return
        known, self._changed = self._placed | self._linked, False
        self._placed = {phone: known[phone] for phone in self._shares if phone in known}
        by_address: Counter[str] = Counter()
        for phone, address in self._placed.items():
            by_address[address] += (share := self._shares[phone]) - int(FOR_JOINING * max(share - FLOOR_SHARE, 0))
        await _batch(self._classes.change(by_address))


async def _batch(commands: Iterable[str]) -> None:
    if script := "".join(f"{command}\n" for command in commands):
        await _run("tc", "-batch", "-", script=script)


async def _run(program: str, *arguments: str, script: str = "") -> str:
    if (path := shutil.which(program)) is None:
        raise UserError(f"{program} is not on the PATH: install iproute2")
    done = await asyncio.to_thread(subprocess.run, [path, *arguments], input=script, capture_output=True, text=True)
    if done.returncode:
        raise UserError(f"`{program} {' '.join(arguments)}` failed: {' '.join(done.stderr.split())}")
    return done.stdout
