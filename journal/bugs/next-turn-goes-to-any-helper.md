# At a station with no verifier, most turns of a chat were prefilled from their start

State: fixed

Found by: a tester who ran a pilot

## How it showed

One rider held a chat of eight turns, with six idle verifiers. Five of her seven later turns were prefilled whole. The manual says that a next turn prefills only its new text.

## What caused it

A newcomer went to the less loaded of two helpers, which her session's id picked. The primary could not know who had her earlier turns, since a helper lists only the parts that begin a text or that several use.

## The fix

The primary remembers which helper checked each of its latest 3,600 texts, by a hash of the text. A next turn goes there if that helper has the room and the turns, unless its line is longer by more than the prefill that it saves.
In the same chat, no later turn was prefilled again.

Helpers could have listed every part instead. That would lengthen each answer to a poll by a key for each chat of every cell, so it was not tried.

A new primary does not have that list, so each chat is prefilled once more after a failover. Text that a circle shares is still prefilled once on each helper that meets it.

## What it cost

Nothing that was measured.

## The tests

`test_each_turn_of_a_chat_goes_to_the_helper_that_has_the_earlier_ones` in `tests/sim/test_pool_accounts.py`.
