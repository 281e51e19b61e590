"""When a phone may tell a cell in doubt that it was never shown more of a session than it has."""

Terms = dict[int, tuple[int, set[int]]]  # by cell: the highest epoch that was asked, and its terms' names


class Voucher:
    """Owns what one session has been sent to. A term is a cell, an epoch, and the name of its doubt or 0."""

    def __init__(self, new: bool) -> None:
        self._new = new
        self._highest: Terms = {}
        self._under_ticket: set[tuple[int, int, int]] = set()

    def go_on_from(self, terms: Terms) -> None:
        """Those of earlier asks of the same request. It adds to them."""
        self._highest = terms

    def sending(self, cell: int, epoch: int, doubt: int, acked: bool) -> tuple[int, bool]:
        """The vouch for a request to that term, or 0, and whether the request needs a new ticket first.

        An earlier run of the app may have been shown more, unless the request is new or an ack has brought all of
        that. The copy of a term with a later epoch could outrank this one's. And another term's ack may be on its way.
        """
        if cell not in self._highest or epoch > self._highest[cell][0]:
            self._highest[cell] = epoch, set()
        if epoch == self._highest[cell][0]:
            self._highest[cell][1].add(doubt)
        vouch = doubt if (self._new or acked) and self._highest[cell] == (epoch, {doubt}) else 0
        if renew := bool(vouch and self._under_ticket - {(cell, epoch, doubt)}):
            self._under_ticket.clear()
        self._under_ticket.add((cell, epoch, doubt))
        return vouch, renew
