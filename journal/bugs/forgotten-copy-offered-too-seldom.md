# A forgotten server offered its copy only every 5 s

State: fixed

Found by: the test suite, after an unrelated change had shifted the simulator's timing

## How it showed

The store and every other disk were restored from before a server held a cell. When that server returned, a phone that needed its text went on waiting for 7.2 s. Nothing was lost.

## The cause

An offer was meant to be repeated each second, but is made only after a read of the store, and a spare read it every 5 s. The primary that heard the first offer stepped down, and its successor knew nothing of the offer.

## The fix

A spare that has made an offer reads the store again when the next is due. In the same history, the text is merged within 4 s. It costs that server a read each second for that cell, until the record names it.

## The test

`test_until_then_a_phone_that_has_its_text_waits_even_after_a_failover` in `tests/sim/test_holders.py`.
