"""A session's age is never understated, whichever process works it out and whatever the clocks have done."""

import re
from dataclasses import dataclass
from math import inf

import pytest
from folders import piece
from msgspec.structs import replace

from draftcell.protocol.admin import ERASURE_ID
from draftcell.protocol.peer import UNKNOWN_BIRTH
from draftcell.sessions.births import KnownBirths
from draftcell.sessions.erasures import Erasures, date_of, new_id, owner
from draftcell.sessions.table import Table


@dataclass
class Clocks:
    steady_s: float
    date_s: float = 1e9
    rate: float = 1.0
    boot_name: str = ""
    booted_at: float = 0.0

    def time(self):
        return self.steady_s

    def date(self):
        return self.date_s

    def boot(self):
        return self.boot_name, self.booted_at


def let_pass(seconds, *clocks):
    for each in clocks:
        each.steady_s += seconds * each.rate
        each.date_s += seconds


def tell(teller, asker):
    asker.hear(teller.after(0, asker.now())[0], asker.now())


@pytest.mark.parametrize(
    ("dates", "age_s"),
    [((1e9, 1e9, 1e9), 60), ((2e9, 1e9, 5.0), 60), ((1e9, 1e9, 1e9 + 500), 560)],
    ids=["dates agree", "each hearer is behind", "the teller may have been frozen"],
)
def test_an_age_is_known_after_its_opener_and_the_first_to_hear_have_gone(dates, age_s):
    clocks = Clocks(5.0, dates[0]), Clocks(7000.0, dates[1]), Clocks(90.0, dates[2])
    opener, second, third = map(KnownBirths, clocks)
    birth = opener.birth()
    assert second.age_s(birth) == second.age_s(UNKNOWN_BIRTH) == inf
    let_pass(30, *clocks)
    tell(opener, second)
    let_pass(30, *clocks)
    tell(second, third)
    assert third.age_s(birth) == pytest.approx(age_s, abs=0.2)


def test_an_answer_that_lay_in_a_socket_makes_no_session_younger():
    clocks = Clocks(5.0), Clocks(100.0)
    opener, asker = map(KnownBirths, clocks)
    birth, asked = opener.birth(9.0), asker.now()
    answer, _ = opener.after(0, asked)
    let_pass(60, *clocks)
    asker.hear(answer, asked)
    assert asker.age_s(birth) == pytest.approx(69, abs=0.2)


def test_a_fast_stopwatch_makes_no_session_younger_that_began_after_the_last_word_of_it():
    clocks = Clocks(5.0, rate=1.1), Clocks(100.0)
    opener, other = map(KnownBirths, clocks)
    tell(opener, other)
    let_pass(100, *clocks)
    birth = opener.birth()
    let_pass(20, *clocks)
    assert 20 <= other.age_s(birth) < 22


def test_a_machines_sleep_counts():
    sleeper, awake = Clocks(5.0), Clocks(100.0)
    opener, other = KnownBirths(sleeper), KnownBirths(awake)
    birth = opener.birth()
    sleeper.date_s += 600
    let_pass(600, awake)
    tell(opener, other)
    assert min(opener.age_s(birth), other.age_s(birth)) >= 600
    assert other.age_s(opener.birth()) < 1


@pytest.mark.parametrize(
    ("later", "age_s"),
    [
        (Clocks(9080.0, 1e9 + 30, boot_name="first", booted_at=9000.0), 30),
        (Clocks(80.0, 1e9 + 30, boot_name="second"), inf),
        (Clocks(80.0, 1e9 + 630, boot_name="first"), inf),
    ],
    ids=["same boot", "another boot", "after a sleep"],
)
def test_a_new_process_knows_an_age_only_if_its_machine_has_run_ever_since(later, age_s):
    birth = KnownBirths(Clocks(50.0, boot_name="first")).birth()
    assert KnownBirths(later).age_s(birth) == pytest.approx(age_s, abs=0.2)


@pytest.mark.parametrize("put_right", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_freeze_spares_no_earlier_session_although_the_server_restarts_as_it_wakes(restarts, put_right):
    clocks = Clocks(50.0, boot_name="first")
    births = KnownBirths(clocks)
    earlier = replace(piece(1), born=births.birth())
    let_pass(3, clocks)
    erasure = owner("phone") + new_id(clocks.date() + 1, 0)  # a second into a freeze of a minute
    clocks.date_s += 60 * put_right
    if restarts:
        births = KnownBirths(clocks)
    later = replace(piece(2), born=births.birth()) if put_right else None
    let_pass(5, clocks)
    (erasures := Erasures(erasure)).note_ages({erasure: 64.0}, clocks.time())
    assert not births.spare(erasures, earlier.head, earlier)
    assert later is None or births.spare(erasures, later.head, later)


@pytest.mark.parametrize("date", [1.8e9, 1.8e9 + 0.01, 4.2e9])
@pytest.mark.parametrize("drawn", [0, 2**63 - 1])
def test_an_id_holds_its_date_rounded_up(date, drawn):
    erasure_id = new_id(date, drawn)
    assert re.match(ERASURE_ID, erasure_id.hex()) and date <= date_of(owner("phone") + erasure_id) < date + 0.1


@pytest.mark.parametrize("boot", ["", "named"])
@pytest.mark.parametrize("clock", ["steady_s", "date_s"])
@pytest.mark.parametrize("jump_s", [3600, -3600])
def test_a_jump_of_the_openers_clock_makes_no_session_younger(clock, jump_s, boot):
    clocks = Clocks(9000.0, boot_name=boot), Clocks(100.0)
    opener, other = map(KnownBirths, clocks)
    before = opener.birth()
    tell(opener, other)
    setattr(clocks[0], clock, getattr(clocks[0], clock) + jump_s)
    after = opener.birth()
    let_pass(50, *clocks)
    assert min(other.age_s(before), other.age_s(after)) >= 50
    tell(opener, other)
    assert min(other.age_s(before), other.age_s(after)) >= 50


@pytest.mark.parametrize("earlier_first", [False, True])
def test_a_reply_that_keeps_an_earlier_copys_further_tokens_is_as_old_as_that_copy(earlier_first):
    earlier, later = replace(piece(1, stop=9), rank=(1, 1), born=100), replace(piece(1, stop=3), rank=(2, 1), born=200)
    table = Table()
    for each in (earlier, later) if earlier_first else (later, earlier):
        assert table.merge(each)
    session = table.get(earlier.session)
    assert (len(session.tokens), session.born) == (9, earlier.born)
