"""What a cell's primary tells its controller, and asks of it. A seat is a small integer below `MAX_SEATS`."""

from collections.abc import Mapping
from typing import Protocol

from msgspec import Struct

from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.guess.guesses import Guesses
from draftcell.protocol.phone import Alive, Draft, Order
from draftcell.sessions.drafts import HeldDraft

OWN_VERIFIER = 0


class Room(Struct, gc=False):
    """Space in a batch."""

    slots: int
    verifier: int = OWN_VERIFIER  # each lender has a number of its own
    drafted_tokens: int = 2**31  # the most that may be checked; a lender limits this to protect its own riders
    seats: Flags | None = None  # the only ones that this verifier can check, if it cannot check all
    due: bool = False  # leave the policy no choice: take `first`, or else the longest waits among those seats
    first: Ints | None = None  # seats that are due, which take the first slots


class Outcome(Struct, gc=False):
    """What one sequence of a batch yielded."""

    seat: int
    checked: int  # drafted tokens that were checked
    gained: int  # tokens committed: the matches and one more, unless the reply ended first
    held: int  # drafted tokens still in hand after the commit
    remaining: int  # positions left in the reply; 0 if it ended, and then `stop` follows
    guessed: int = 0  # tokens committed besides `gained`, where the server's guesses are counted apart from the draft


class Controller(Protocol):
    """Decides one cell's orders, shares and turns. It does no I/O, and sees only what phones and batches show."""

    drafts: list[HeldDraft]  # by seat; the primary fills them, and the controller weighs them
    guesses: Guesses

    def seat(self, seat: int, phone: str, now: float) -> None:
        """A phone takes a seat. It holds the floor share until `unseat`, even between its sessions."""

    def unseat(self, seat: int, now: float) -> None: ...

    def start(self, seat: int, now: float, remaining: int, waited_s: float) -> Order:
        """The seat's session begins or resumes, with no draft in hand. Until `stop`, it wants turns."""

    def stop(self, seat: int, now: float) -> None:
        """The reply ended or the link was lost. If the seat is in a batch, no outcome will follow."""

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        """A draft message of `size` bytes arrived, and `held` usable tokens are now in hand (0 if it was stale)."""

    def alive(self, seat: int, now: float, alive: Alive, size: int) -> None:
        """A sign of life of `size` bytes arrived."""

    def thin(self) -> bool:
        """Whether the floor share is too little for a usual phone to reconnect in time."""

    def asking(self, seat: int, asking: bool) -> None:
        """The phone, which has no session under way, has begun or ended the upload of a long request."""

    def most_seats(self) -> int:
        """How many phones the uplink can keep the promises for, given those that are seated."""

    def seats_at_floor(self) -> int:
        """How many phones may be seated, if the operator wants each of them to have the rate floor."""

    def floor_tokens_s(self) -> float:
        """The rate floor that is in force."""

    def excused_s(self, seat: int) -> float:
        """How much longer than usual the phone may be silent, since its message may still be on the way."""

    def ready(self, now: float) -> int:
        """How many seats `pick` could return now."""

    def waits_s(self, now: float) -> Floats:
        """By seat, the time since its last turn. It is negative for a seat that is in a batch or wants no turn."""

    def pace_s(self) -> tuple[float, float]:
        """The wait between turns that it finds cheap, and the longest. Both are endless under a baseline."""

    def pick(self, now: float, room: Room) -> list[tuple[int, int]]:
        """Seats for the next batch, each with how many of its held tokens to check. None is already in a batch."""

    def verified(self, now: float, outcomes: list[Outcome]) -> list[Order]:
        """These seats are out of their batch. Returns the order to put in each one's ack."""

    def returned(self, seats: list[int], now: float) -> None:
        """These seats are in no batch, and should have a turn at home soon, since a lender failed."""

    def orders(self, now: float) -> list[tuple[int, Order]]:
        """Orders that should not wait for an ack, as when a round begins. Asked after every batch and tick."""

    def saved(self, seconds: float) -> None:
        """A batch's acks were held for this long after they were stamped."""

    def save_s(self) -> float:
        """How long they have usually been held of late."""

    def shares_take(self, seconds: float) -> None:
        """A change of shares takes effect this long after it is asked for."""

    def plan(self, now: float) -> None:
        """Revise lengths and shares, if it is time to. Called at every tick."""

    def shares(self) -> Mapping[int, float] | None:
        """Each seat's fraction of the uplink, or None if the last `plan` changed nothing.

        The primary raises any seat that is missing or below the floor, and scales the rest to fit.
        """
