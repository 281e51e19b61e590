# A session outlasted its retention amid changes of model

State: open

Found by: `chaos`, in seed 93000148 at c1bfb747

## How it showed

In the fleet `models`, a primary that had never changed still held a session which nobody had used for 18 s of service.

## What caused it

It is only partly traced. I guessed that a seat went on stamping the session, but nothing touched it after its reply ended at 14.5 s. So expiry itself was late, perhaps because the primary's links broke at 28.9 s.

## The test

The last of `tests/sim/test_open_seeds.py` is expected to fail.
