"""Whether a session began after an erasure that it does not name, and so outlives it.

Each is saved with a date: a session with its birth, and an erasure in its id. Every copy compares the same two numbers,
so all judge alike, whenever they hear and however often they restart.

A wrong date must not keep erased text. So a birth is a date that several clocks have all reached (`known_dates`), and
an erasure's is one that they had not passed (`admin.dating`). No single wrong clock spares an earlier session.
If a birth is later found to have been ahead, an amendment takes its session (`cell.erasures.spared`).
"""

from collections.abc import Iterable
from math import ceil, floor, inf

from draftcell.protocol.erasures import ID_BYTES, UNKNOWN_BIRTH, Birth
from draftcell.protocol.phone import DATE_BITS, Born

TICK_S = 1 / 16  # so dates last until 2106
MARGIN_S = 1.0  # etcd rounds its date down to a whole second
DATED = b"\x7e\xd8"  # begins an id that holds a date. Those of 0.7.0 and earlier have none that can be trusted.
AMENDING = b"\x7e\xd9"  # begins an id that holds the birth of the sessions that it takes
RANDOM_BITS = 8 * (ID_BYTES - len(DATED)) - DATE_BITS
LAST_TICK = (1 << DATE_BITS) - 1


def new_id(date: float | None, drawn: int) -> bytes:
    """For an erasure that was ordered no later than that date. No session outlives one that has none."""
    if date is None:
        return (drawn % (1 << 8 * (ID_BYTES - 1))).to_bytes(ID_BYTES)
    ticks = min(max(ceil(date / TICK_S), 0), LAST_TICK)
    rest = (ticks << RANDOM_BITS) + drawn % (1 << RANDOM_BITS)
    return DATED + rest.to_bytes(ID_BYTES - len(DATED))


def amendment(born: float) -> bytes:
    """The id of an erasure that takes its owner's sessions of that birth. Any server would give the same."""
    return AMENDING + (_ticks(born) << RANDOM_BITS).to_bytes(ID_BYTES - len(AMENDING))


def is_amendment(erasure: bytes) -> bool:
    return erasure[-ID_BYTES:].startswith(AMENDING)


def date_of(erasure: bytes) -> float:
    """When it was ordered, at the latest. Give the erasure, or just its id."""
    erasure_id = erasure[-ID_BYTES:]
    if not erasure_id.startswith((DATED, AMENDING)):
        return inf
    return (int.from_bytes(erasure_id[len(DATED) :]) >> RANDOM_BITS) * TICK_S


def born_on(birth: Birth | None, for_user: bool) -> float:
    """At the earliest, as the erasures of the session's user count it, or else those of its phone."""
    if birth is None or isinstance(birth, int):  # unknown, or what a stopwatch of 0.7.0 showed
        return -inf
    ticks, older_ticks = birth
    return (ticks if for_user else ticks - older_ticks) * TICK_S


def new_birth(date: float, quoted: Iterable[tuple[Birth | None, bool]] = ()) -> Birth:
    """For a session that begins no earlier than that date. Each session that it quotes may have the same user, or not.

    Quoted text must go with the erasure that takes its source, so it makes the session as old. But a user's erasure
    takes no other user's sessions, and a gateway quotes those for their system prompt.
    """
    for_user = for_phone = date
    for birth, same_user in quoted:
        for_phone = min(for_phone, born_on(birth, for_user=False))
        if same_user:
            for_user = min(for_user, born_on(birth, for_user=True))
    if for_user <= 0:
        return UNKNOWN_BIRTH
    return _ticks(for_user), _ticks(for_user) - _ticks(min(for_phone, for_user))


def dated(birth: Birth) -> Born | None:
    return None if isinstance(birth, int) else birth


def oldest(births: Iterable[Born | None]) -> Born | None:
    """Of a text that has parts of all those sessions."""
    return dated(new_birth(LAST_TICK * TICK_S, ((birth, True) for birth in births)))


def outlives(born: float, erased_on: float) -> bool:
    return born > erased_on + MARGIN_S


def _ticks(date: float) -> int:
    return min(floor(max(date, 0.0) / TICK_S), LAST_TICK)
