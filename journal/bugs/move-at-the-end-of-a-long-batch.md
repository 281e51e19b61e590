# A slow primary handed over at the worst moment

State: fixed

Found by: `chaos`, seed 5001622 at 81bb549

## How it showed

A cell of six phones went home from a verifier with batches of 0.6 s, over links with up to 80 ms of jitter. A phone waited 2.15 s. A script of that fleet waited 2.4 s in 2 of 60 seeds.

## What caused it

There were two causes.

- In the seed, the longest wait was 1.48 s and the move's gap was put at 0.51 s, so the move was made with no slack. The gap was 0.67 s. Just after the next batch, the longest wait would have been 1.2 s.
- In the script, a reply stopped counting as soon as its last token was committed. The longest wait then seemed to drop, the move was made at once, and that reply's last ack was never released. Its phone waited through the whole move.

## The fix

- A reply waits until its last ack has gone out (`engine/scheduler.py`).
- A primary whose batches take over 0.1 s keeps half of the rest as slack, up to 0.3 s, so it hands over early in a batch (`cell/handover/rule.py`).

The script's longest wait in 100 seeds is now 1.88 s, and the seed passes at 81bb549.

## The tests

`tests/sim/test_moments_of_moves.py` has one for each cause.

## What it cost

A move that only just fits waits for a better moment. If there is none, the cell refuses newcomers until there is.

## What was guessed wrong

The gap counts the least of the recent round trips, so jitter looked like the cause. With their median the script still waited 2.25 s, and a full cell's drain took 18 to 22 s where it had taken 10 to 12.
So the least is still used, and on uneven links the gap can be about 0.2 s longer than its estimate. Only the allowance for the successor's running batch, and the slack above, cover that.
