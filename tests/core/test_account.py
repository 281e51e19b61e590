import pytest

from draftcell.engine.seating.account import Accounts, prefill_wait_s


@pytest.mark.parametrize(
    ("owed_s", "price_s", "idle_s", "resumed", "wait_s"),
    [
        (0, 250, 0, False, 0),  # a first prompt, however long
        (5, 250, 0, False, 0),
        (40, 40, 2, False, 35),  # a second long one waits until the first is nearly paid
        (40, 3, 2, False, 1),  # a short one only until it is paid itself
        (40, 3, 4, False, 0),
        (40, 0, 0, False, 0),  # one that is cached
        (40, 40, 2, True, 0),  # the first again, after its seat was lost
        (80, 40, 2, True, 35),
    ],
)
def test_how_long_a_prefill_waits(owed_s, price_s, idle_s, resumed, wait_s):
    assert prefill_wait_s(owed_s, price_s, idle_s, resumed) == wait_s


def test_a_debt_outlasts_the_links_and_a_paid_account_is_forgotten():
    accounts = Accounts()
    account = accounts.link("ada")
    account.charge(1.0, now=0)
    accounts.unlink("ada", now=0)
    accounts.tick(now=10)
    assert accounts.link("ada").request(0, now=10) == pytest.approx(5, abs=0.1)
    accounts.tick(now=30)
    assert accounts.link("ada") is account
    for _ in range(2):
        accounts.unlink("ada", now=30)
    accounts.tick(now=30)
    assert accounts.link("ada") is not account
