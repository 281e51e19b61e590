# A drain made a rider wait for the last token of a reply

State: fixed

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

## A long verdict that is lost

That tester also saw waits of up to 7 s in mid-reply, and put them down to nearly full caches. That guess was wrong: the tester of this fix had waits of 4.2 to 9.3 s on real processes, with caches that were almost empty.

The helper had added a lost verdict of 14 tokens to its text. Asked again, it gave one token and cut its cache back, but not the text. It then seemed to lack 13 tokens, refused the loans, and the text was prefilled elsewhere.
It now drops what no primary has sent it and its last verdict does not cover. Cutting the array in place was tried first, but a loan that is already planned refers to it.

`test_a_second_verdict_drops_what_only_a_lost_one_had_added` shows the rule, and `test_turns_go_on_after_a_drain_among_nearly_full_caches` in `tests/sim/test_open_waits.py` one such fleet.

## A prefill with no slot

In one real run another session waited 2.1 and 5.25 s after a drain, with no lost verdict. That run was never traced, but the simulator later showed a wait of 2.3 s in the drain of `full-caches`, and this or the next section's fault is the likely cause.

The session had been drawn to a helper that lacked nine tokens of it. The planner kept a slot for that prefill, but loans went whole, and two of half a batch each took every slot for as long as guests kept bidding.
A loan is now split between batches (51c4b25e). `test_a_loan_is_split_between_batches_and_leaves_prefill_its_slot` in `tests/core/test_busy_helpers.py` shows the rule.

## A stop before the text had moved

The same fleet then showed a wait of 2.8 s. Its handover came late, and the server's 25 s ran out a second later, while it was still the only verifier with a text of over 500 tokens.
The time of a stop stood still only while a handover was unsafe. It now also does so while the server checks another primary's replies from its cache (`Node.running_out`).
`test_a_stop_waits_for_the_texts_that_only_this_verifier_has` in `tests/sim/test_stopping.py` shows that.
