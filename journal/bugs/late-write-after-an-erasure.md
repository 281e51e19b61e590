# A late write put an erased prompt on a server whose copy was empty

State: fixed

Found by: the fourth tester of the operator's tools

## How it showed

In an idle cell, the link to the reserve stalled while one reply was made. `erase` exited with 0, and the link then delivered what it held. If that server had become a spare meanwhile, the prompt stayed on its disk.

## What caused it

A copy with no sessions was not given the erasure, so it had no reason to refuse the late write.

## The fix

A copy that is in a primary's stream takes the erasure too. It already has that primary's lines, so the second means the same to it.

## The test

`test_a_write_that_arrives_after_the_erasure_puts_no_text_in_an_empty_copy` in `tests/sim/test_erasure.py`.

## What it cost

One small write on each such server.
