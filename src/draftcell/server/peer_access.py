"""Who may open the peer port."""

from pathlib import Path

from draftcell.net.credentials import DAY_S, Credentials
from draftcell.replication.context import logger

UPGRADED = "upgraded"  # an empty file in the data folder, whose date is that of the upgrade from 0.1.0
UPGRADE_WITHIN_S = 7 * DAY_S


class PeerAccess:
    """Checks other servers' tokens, and logs each reason for refusing one the first time that it comes up."""

    def __init__(self, name: str, credentials: Credentials, folder: Path, upgrading: bool) -> None:
        """Servers of 0.1.0 put no `exp` in their tokens, so for a week after an upgrade theirs are given one."""
        self._name = name
        self._credentials = credentials
        self._said: set[str] = set()
        marker = folder / UPGRADED
        if upgrading:
            marker.touch(0o600)
        if marker.exists():
            credentials.undated_peers_expire = marker.stat().st_mtime + UPGRADE_WITHIN_S

    def allows(self, header: str) -> bool:
        reason = self._credentials.objection("peer", header)
        if reason and reason not in self._said:
            self._said.add(reason)
            logger.warning("%s: refused a caller on the peer port: %s", self._name, reason)
        return not reason
