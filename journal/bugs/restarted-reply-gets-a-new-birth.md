# A late erasure spared an earlier prompt whose reply had started over

State: fixed

Found by: a tester of saved state, by reading. It was then shown in the simulator, and not on real servers.

## How it showed

A reply with a key moved to another cell and expired there, while its first cell still had the start of it. The rider was erased, and neither cell had heard. An ask with only the key then started the reply over. When the erasure arrived, the session stayed, with its prompt.

## What caused it

The ask took its prompt from the saved session, but the session got [a new birth](../saved-dates.md). Only quotes and text from a gateway's memory counted as old.

## The fix

A session that an ask with a key starts over keeps its birth (`engine/seating/birth.py`).

## What it cost

A late erasure also takes such a reply if the ask had both the key and the prompt.

## The test

`test_a_late_erasure_takes_a_reply_that_an_ask_with_its_key_started_over` in `tests/sim/test_trails.py`.
