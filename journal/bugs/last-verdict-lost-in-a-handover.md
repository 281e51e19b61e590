# A drain made a rider wait for the last token of a reply

State: partly fixed

Found by: the second tester of the budget

## How it showed

With lending and caches, a plain SIGTERM made one rider wait from 2.4 to 5.9 s, in about one handover of ten. It was always for the reply's last tokens.

## What caused it

A helper forgot a text as soon as it gave the last verdict. If the primary handed over while that loan was out, nobody saved the verdict, and the successor had to prefill the whole text for one turn.

## The fix

A helper keeps such a text for two or three seconds more. It holds no turn meanwhile, and gives way to any other text (`engine/lending/guests.py`).

## The test

`test_a_text_outlasts_its_last_verdict_for_long_enough_to_be_asked_again` in `tests/core/test_guest_room.py`. The tester's two simulated runs waited 4.5 s before, and 1.3 s after.

## What it cost

A little of a helper's cache, while nothing else wants it.

## What is left

The same tester saw waits in mid-reply just after a drain, with caches that were over 85% full: up to 7 s in the simulator, and 2.01 s once in eight real runs. They are older than this fix, and were not traced.
`test_turns_go_on_after_a_drain_among_nearly_full_caches` in `tests/sim/test_open_waits.py` is expected to fail. It is one seed, and seven others of that fleet keep the 2 s, so a change to scheduling may make it pass without mending anything.
