"""The settings that can take access away. A server obeys a later edition's even if it cannot take the rest."""

from typing import NamedTuple

from msgspec.structs import replace

from draftcell.settings import Fleet, RiderSettings


class DenyList(NamedTuple):
    revoked: tuple[str, ...]
    origins: tuple[str, ...] | None
    riders: RiderSettings | None
    lend: bool

    def over(self, fleet: Fleet) -> Fleet:
        return replace(fleet, **self._asdict())


def denials_of(fleet: Fleet, *rivals: Fleet) -> DenyList:
    """Editions that were made with no knowledge of each other have no order, so a name that any revokes is revoked."""
    revoked = tuple(dict.fromkeys(name for each in (fleet, *rivals) for name in each.revoked))
    return DenyList(revoked, fleet.origins, fleet.riders, fleet.lend)
