"""The dates that order a session and an erasure."""

from math import inf

import msgspec
import pytest
from folders import piece

from draftcell.cell.erasures.store import parts_to_read
from draftcell.protocol.erasures import UNKNOWN_BIRTH
from draftcell.protocol.peer import Piece
from draftcell.sessions.births import amendment, born_on, date_of, new_birth, new_id
from draftcell.sessions.erasures import Erasures, owner
from draftcell.sessions.known_dates import READINGS_KEPT, KnownDates, Lead, lead_after

NOON = 1_800_000_000.0
STOPWATCH_OF_0_7 = (5 << 40) + 12345
ID_OF_0_7 = b"\x7d" + (int(NOON * 16) << 20).to_bytes(7)


class Clock:
    """A machine's two clocks."""

    def __init__(self, date=NOON):
        self.steady_s, self.on = 77.0, date

    def time(self):
        return self.steady_s

    def date(self):
        return self.on

    def count(self, steady_s, date_s):
        self.steady_s, self.on = self.steady_s + steady_s, self.on + date_s


@pytest.mark.parametrize(
    ("born", "erasure_id", "dead"),
    [
        (new_birth(NOON - 5), new_id(NOON, 1), True),
        (new_birth(NOON + 1), new_id(NOON, 1), True),
        (new_birth(NOON + 1.2), new_id(NOON, 1), False),
        (new_birth(NOON + 3600), new_id(None, 2**63 - 1), True),
        (new_birth(NOON + 3600), ID_OF_0_7, True),
        (new_birth(1e30), new_id(1e30, 1), True),
        (new_birth(-inf), new_id(0, 1), True),
        (UNKNOWN_BIRTH, new_id(0, 1), True),
        (STOPWATCH_OF_0_7, new_id(0, 1), True),
        (new_birth(NOON), amendment(NOON), True),
        (new_birth(NOON - 0.1), amendment(NOON), False),
        (new_birth(NOON + 0.1), amendment(NOON), False),
        (STOPWATCH_OF_0_7, amendment(NOON), True),  # a random id of 0.6.0 may look like one
    ],
)
def test_a_session_outlives_an_erasure_only_if_its_date_is_over_a_second_later(born, erasure_id, dead):
    erasures = Erasures(owner("ada") + erasure_id)
    assert erasures.dead("ada", b"", born=born) == erasures.dead("gateway", b"", user=owner("ada"), born=born) == dead
    assert not erasures.dead("ada", erasure_id, born=born)


def test_it_must_outlive_each_erasure_that_it_does_not_name():
    early, late = new_id(NOON - 60, 1), new_id(NOON + 60, 1)
    erasures = Erasures(owner("ada") + early + owner("ada") + late)
    assert [erasures.dead("ada", named, born=new_birth(NOON)) for named in (b"", early, late)] == [True, True, False]


def test_only_a_phone_that_has_seen_a_users_mark_learns_when_she_was_erased_since():
    erasures, ada, marks = Erasures(), owner("ada"), []
    for erasure_id in ID_OF_0_7, new_id(NOON, 1), new_id(NOON + 60, 1):
        marks.append(erasures.mark(ada))
        erasures.add(ada + erasure_id)
    asked = [(ada, mark) for mark in (*marks, erasures.mark(ada), b"a guess")]
    assert erasures.since_marks(asked) == {marks[0]: inf, marks[1]: NOON + 60, marks[2]: NOON + 60, b"a guess": inf}
    assert Erasures().since_marks([(ada, b"a guess")]) == {b"a guess": inf}


def test_so_does_one_whose_mark_came_between_two_erasures_that_arrived_out_of_order():
    erasures = Erasures((ada := owner("ada")) + new_id(NOON + 60, 1))
    mark = erasures.mark(ada)
    erasures.add(ada + new_id(NOON, 1))
    assert erasures.erased_on(ada, mark) == NOON


def test_a_birth_is_rounded_down_and_an_erasures_date_up():
    assert (
        born_on(new_birth(NOON + 0.03), for_user=True)
        == NOON
        < NOON + 0.03
        < date_of(bytes(12) + new_id(NOON + 0.03, 1))
    )


@pytest.mark.parametrize(
    ("quoted", "for_phone", "for_user"),
    [
        ([], NOON, NOON),
        ([(new_birth(NOON - 60), True)], NOON - 60, NOON - 60),
        ([(new_birth(NOON - 60), False)], NOON - 60, NOON),
        ([(new_birth(NOON - 60), False), (new_birth(NOON - 9), True)], NOON - 60, NOON - 9),
        ([(new_birth(NOON - 9, [(new_birth(NOON - 60), False)]), True)], NOON - 60, NOON - 9),
        ([(new_birth(NOON + 60), True)], NOON, NOON),
        ([(STOPWATCH_OF_0_7, False)], 0, NOON),
        ([(STOPWATCH_OF_0_7, True)], -inf, -inf),
    ],
)
def test_a_quote_makes_a_session_older_for_the_erasures_that_take_its_source(quoted, for_phone, for_user):
    (saved := piece(1)).born = new_birth(NOON, quoted)
    born = msgspec.msgpack.decode(msgspec.msgpack.encode(saved), type=Piece).born
    assert (born_on(born, for_user=False), born_on(born, for_user=True)) == (for_phone, for_user)


@pytest.mark.parametrize(
    ("own_s", "store_s", "peers_s", "earliest_s"),
    [
        (0, None, [], -inf),
        (3600, 0, [], 0),
        (3600, None, [0], 0),
        (0, 3600, [], 0),
        (3600, 3600, [0], 0),
        (0, 3600, [3600], 0),
        (0, 3600, [3600, 0], 0),
        (3600, 0, [3600, 3600], 0),
        (-3600, 0, [0, 0], 0),
        (0, 0, [-3600, 0], 0),
        (-3600, 0, [0], -3600),
        (0, -3600, [0, 0], -3600),
    ],
)
def test_a_birth_has_a_date_that_the_store_and_two_servers_have_reached(own_s, store_s, peers_s, earliest_s):
    dates = KnownDates(Clock(NOON + own_s))
    if store_s is not None:
        dates.hear_store(NOON + store_s)
    for name, peer_s in zip("abc", peers_s, strict=False):
        dates.hear_peer(name, NOON + peer_s)
        dates.hear_peer(name, NOON + peer_s)
    assert dates.earliest() == NOON + earliest_s


def test_old_readings_of_other_servers_do_not_outvote_one_that_is_in_touch_when_this_machine_runs_fast():
    dates = KnownDates(clock := Clock())
    for name in "abc":
        dates.hear_peer(name, NOON)
    clock.count(86_440, 86_440)
    dates.hear_peer("a", NOON + 86_400)
    assert dates.earliest() == NOON + 86_400


def test_a_server_gives_an_erasure_the_stores_date_if_its_own_has_been_put_back():
    dates = KnownDates(clock := Clock())
    dates.hear_store(NOON)
    dates.hear_peer("a", NOON + 5)
    clock.count(10, -3600)
    assert (dates.latest(), dates.latest_of_peers()) == (NOON + 10, NOON + 15)


@pytest.mark.parametrize(
    ("steady_s", "date_s", "counted_s"),
    [(100, 100, 99.9), (100, 3700, 99.9), (3700, 100, 96.3), (0, 0, 0), (100, -3500, -3500.1)],
    ids=["both run", "the date jumps on", "the steady clock does", "a freeze", "the date is put back"],
)
def test_a_reading_is_counted_on_by_the_slower_clock_less_a_thousandth(steady_s, date_s, counted_s):
    dates = KnownDates(clock := Clock(NOON + 86_400))
    dates.hear_store(NOON)
    clock.count(steady_s, date_s)
    assert dates.earliest() - NOON == pytest.approx(counted_s, abs=1e-4)


def test_that_thousandth_is_not_lost_while_another_server_gives_the_date():
    dates = KnownDates(clock := Clock())
    dates.hear_store(NOON)
    clock.count(86_400, 86_400)
    dates.hear_peer("a", clock.date())
    assert dates.earliest() == clock.date()


def test_a_late_answer_does_not_put_births_back_and_a_date_that_was_ahead_is_forgotten():
    dates = KnownDates(clock := Clock(NOON + 86_400))
    dates.hear_store(NOON + 3600)
    for second in range(1, READINGS_KEPT + 1):
        clock.count(1, 1)
        dates.hear_store(NOON + second)
    dates.hear_store(NOON - 60)
    assert dates.earliest() == NOON + READINGS_KEPT


@pytest.mark.parametrize(
    ("before", "given", "took_s", "after"),
    [
        (Lead(), -inf, 0, Lead()),
        (Lead(), 102, 0, Lead()),
        (Lead(), 160, 60, Lead()),
        (Lead(), 160, 0, Lead(160, 60)),
        (Lead(900, 800), 100, 0, Lead(900, 800)),
        (Lead(900, 800), 160, 0, Lead(900, 800)),
        (Lead(90, 800), 160, 0, Lead(160, 60)),
    ],
)
def test_births_were_ahead_only_if_neither_rounding_nor_a_slow_answer_explains_it(before, given, took_s, after):
    assert lead_after(before, given, 100, took_s) == after


@pytest.mark.parametrize(
    ("ahead_s", "steady_s", "date_s"),
    [(0, 5, 5), (0, 86_400, 5), (0, 5, -3595), (3600, 5, 5), (3600, 5, -3595)],
    ids=["right dates", "the steady clock jumps", "a right date is put back", "both are ahead", "one is put right"],
)
def test_a_birth_from_before_the_stores_first_answer_is_put_back_by_what_it_was_ahead(ahead_s, steady_s, date_s):
    dates = KnownDates(clock := Clock(NOON + ahead_s))
    dates.hear_peer("a", NOON + ahead_s)
    born = dates.earliest()
    clock.count(steady_s, date_s)
    dates.hear_store(NOON + 5)
    assert dates.corrected(born, clock.time()) == pytest.approx(NOON, abs=0.01)


def test_a_birth_is_still_to_come_only_by_an_answer_that_was_asked_for_after_it_was_known():
    dates = KnownDates(clock := Clock())
    known_at = clock.time()
    clock.count(60, 60)
    dates.hear_store(NOON, took_s=61)
    assert dates.corrected(NOON + 30, known_at) == NOON + 30
    dates.hear_store(NOON + 60, took_s=1)
    assert [dates.corrected(NOON + s, known_at) for s in (30, 62, 63)] == [NOON + 30, NOON + 62, -inf]


@pytest.mark.parametrize(
    ("parts", "keys", "then"), [(8, 0, 125), (8, 25, 125), (8, 299, 80), (8, 3125, 8), (80, 99_999, 8)]
)
def test_a_read_of_erasures_asks_for_as_many_parts_as_hold_a_few_thousand(parts, keys, then):
    assert parts_to_read(parts, keys) == then
