# A session outlasted its retention amid changes of model

State: open

Found by: `chaos`, in seed 93000148 at c1bfb747

## How it showed

In the fleet `models`, a primary that had never changed still held a session which nobody had used for 18 s of service.

## What caused it

It is not traced, as time ran out. A seat that waits for its engine may go on stamping the session, or the judge may have missed a use.

## The test

The last of `tests/sim/test_open_seeds.py` is expected to fail.
