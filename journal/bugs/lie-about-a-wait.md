# A phone that lied about its wait got four times the tokens

State: partly fixed

Found by: the tester of the core's promises

## How it showed

After each token a phone sent `Leave`, and at once `Resume` with `waited_ms = 5000`. In a cell of 120 it got 5.0 tokens/s, and honest phones 1.3.

## What caused it

The controller lets no claimed wait reach back beyond the seat's last turn. But the deadlines were given the claim as it came, and a session that has been excused 2 s is due at once.

## The fix

The claim is cut to the seat's last turn before either sees it (`Starts._start`).

## The test

`test_a_phone_that_lies_about_its_wait_gets_no_more_turns` in `tests/sim/test_kept_seats.py`.

## What it cost

Nothing. A phone that stays away until its seat is freed, about 0.4 s, comes back with no last turn and is served soon. The tester measured 1.64 tokens/s for that against 1.3, with no lie, and that is unchanged. A test in the same file shows it, and is expected to fail.
