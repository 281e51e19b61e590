"""Who may open the peer port."""

from draftcell.net.credentials import Credentials
from draftcell.replication.context import logger


class PeerAccess:
    """Checks other servers' tokens, and logs each reason for refusing one the first time that it comes up."""

    def __init__(self, name: str, credentials: Credentials) -> None:
        self._name = name
        self._credentials = credentials
        self._said: set[str] = set()

    def allows(self, header: str) -> bool:
        reason = self._credentials.objection("peer", header)
        if reason and reason not in self._said:
            self._said.add(reason)
            logger.warning("%s: refused a caller on the peer port: %s", self._name, reason)
        return not reason
