# A helper's longer copy counted as a gap of less than nothing

State: fixed

Found by: a warning from NumPy, of a division by zero in `engine/recovery/copies.py`

## How it showed

Only as that warning. The run that gave it was not kept, and the tests in `tests/sim/test_prefill.py` never meet its cause.

## What caused it

What a helper will lack once its queue is done was the reply's length less the length in that queue. That is negative if the queue holds more than this primary has. By reading, it can after a failover, since
a primary orders copies of tokens that it has not yet saved. Such a gap hid a few tokens of other texts' gaps from the budget, and at one size it made the divisor of the order of copies zero.

## The fix

No gap is less than zero.

## The test

`tests/sim/test_longer_copies.py` plants such a copy, and gets the same warning without the fix.

## What it cost

Nothing.
