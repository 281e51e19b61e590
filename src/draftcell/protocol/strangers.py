"""Connections that have yet to show a token. Only their addresses tell them apart."""

from ipaddress import IPv6Address
from typing import Generic, TypeVar

T = TypeVar("T")


def crowd_of(address: str) -> str:
    """One IPv6 machine may use every address of its /64, so those count as one."""
    if ":" not in address:
        return address
    parsed = IPv6Address(address)
    return str(parsed.ipv4_mapped or parsed.packed[:8].hex())


class Strangers(Generic[T]):
    """Owns the rule of who gives way: the oldest of the address that has the most.

    No address has a quota, since all of a station's phones may share one. While there is room, it may have all of it.
    """

    def __init__(self) -> None:
        self._addresses: dict[T, str] = {}  # oldest first
        self._crowds: dict[str, dict[T, None]] = {}

    def __len__(self) -> int:
        return len(self._addresses)

    @property
    def oldest(self) -> T | None:
        return next(iter(self._addresses), None)

    @property
    def least_wanted(self) -> T | None:
        crowd = max(self._crowds.values(), key=len, default={})
        return next(iter(crowd), None)

    def add(self, stranger: T, address: str, room: int) -> T | None:
        """Returns the one that must give way, if there is not `room` for all."""
        address = self._addresses[stranger] = crowd_of(address)
        self._crowds.setdefault(address, {})[stranger] = None
        return self.least_wanted if len(self._addresses) > room else None

    def discard(self, stranger: T) -> None:
        if (address := self._addresses.pop(stranger, None)) is not None:
            del self._crowds[address][stranger]
            if not self._crowds[address]:
                del self._crowds[address]
