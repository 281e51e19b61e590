"""Shares as bytes a second, for the phones that no shaper binds."""

from collections.abc import Container
from math import floor, log2

from draftcell.protocol.limits import FLOOR_SHARE, WHOLE_UPLINK
from draftcell.settings import CellSettings
from draftcell.uplink.shares import ShareTable
from draftcell.uplink.throttle import PhoneBucket

STEPS_A_DOUBLING = 4  # rates are rounded down to these, so that a phone is seldom told a new one
SMOOTHING = 0.15  # heavy drafts' shares change at every tick, and a phone is told only twice a second
MOST_BYTES_S = 2**31 - 1


class Rates:
    """Owns the accounts of one cell's phones on this server.

    A phone that is sending without a seat gets an equal part of the uplink, and the seated ones' shares shrink to fit.
    """

    def __init__(self, settings: CellSettings) -> None:
        self._settings = settings
        self._table: ShareTable | None = None
        self._accounts: dict[str, PhoneBucket] = {}
        self._joining = 0

    def follow(self, settings: CellSettings, table: ShareTable | None, phones: int) -> None:
        """This server has become the primary, or with no table has stopped being it."""
        self._settings, self._table, self._joining = settings, table, phones
        for account in self._accounts.values():
            account.forgive()

    def count(self, linked: Container[str], now: float) -> None:
        """Count the phones that are joining, and forget those that have gone and owe nothing."""
        self._joining = 0
        for phone, account in list(self._accounts.items()):
            if account.owed_s(now):
                self._joining += not account.seated and phone in linked
            elif phone not in linked:
                del self._accounts[phone]

    def review(self, phone: str, now: float) -> PhoneBucket | None:
        """Bring the phone's rate up to date. It has no account while a shaper binds it."""
        table, account = self._table, self._accounts.get(phone)
        if table.binds(phone) if table is not None else self._settings.shaper:
            return None
        share, seated = FLOOR_SHARE, False  # a phone has nothing to say to a standby
        if table is not None:
            seats, seated = len(table.shares), phone in table.shares
            if seated and account is not None and account.seated:
                share = table.shares[phone] * seats // (seats + self._joining)
                if self._settings.bytes_per_draft_token:
                    share = round(account.share + SMOOTHING * (share - account.share))
            else:  # a new seat has only the floor until the controller's next plan
                share = WHOLE_UPLINK // max(seats + max(self._joining, not seated), 1)
        steps = floor(log2(max(share / FLOOR_SHARE, 1)) * STEPS_A_DOUBLING)
        floor_bytes_s = self._settings.capacity_mbit_s * 1e6 / 8 * FLOOR_SHARE / WHOLE_UPLINK
        bytes_s = min(max(round(floor_bytes_s * 2 ** (steps / STEPS_A_DOUBLING)), 1), MOST_BYTES_S)
        if account is None:
            account = self._accounts[phone] = PhoneBucket(bytes_s, self._settings.packet_overhead_bytes)
            self._joining += 1
        account.change(bytes_s, now)
        account.seated, account.share = seated, share
        return account
