# A phone that lied about its wait got four times the tokens

State: fixed

Found by: the tester of the core's promises

## How it showed

After each token a phone sent `Leave`, and at once `Resume` with `waited_ms = 5000`. In a cell of 120 it got 5.0 tokens/s, and honest phones 1.3.

## What caused it

The controller lets no claimed wait reach back beyond the seat's last turn. But the deadlines were given the claim as it came, and a session that has been excused 2 s is due at once.

## The fix

The claim is cut to the seat's last turn before either sees it (`Starts._start`).

That left a phone which stayed away until its seat was freed, about 0.4 s. It came back with no last turn and was served soon, which gave it 1.64 tokens/s against 1.3 with no lie.
A primary now remembers when such a phone was last served. If its reply resumes within 2 s of that, it starts only after those who have waited longer, and earns no haste from its wait.

## The test

`test_a_phone_that_lies_about_its_wait_gets_no_more_turns` and `test_a_phone_that_gives_up_its_seat_after_each_token_gets_no_more_turns` in `tests/sim/test_kept_seats.py`.

## What it cost

In a full cell, a phone that leaves in mid-reply and resumes at once may wait up to a round of turns for its admission. In the simulator it got 35 tokens in 30 s, and the others 40 each.

## What failed

To drop only its claim to haste passed the test as it was, which ran for 12 s. But after the first seconds the phone had a turn every 0.6 s and the others every 0.75 s, since a fresh seat bids high. The test now runs for 30 s.

## A resume that is repeated

The fourth check of the promises found that a phone which keeps its seat, and repeats its `Resume` five times a second, got a fifth more tokens in a full cell. At twice a second it got 59 in 30 s, and the others 39.
Any resume that came 0.35 s after a turn won the next batch, although the usual wait in that cell was 0.75 s.

A session that this server has already served now earns that haste only if it has waited longest, or for 1.3 s. The repeater gets 33 to 36. An honest phone that changes links after a shorter wait bids like the rest, and keeps its deadline.
`test_a_phone_that_keeps_repeating_its_resume_gets_no_more_turns` shows it.
