# A session outlasted its retention amid changes of model

State: fixed

Found by: `chaos`, in seed 93000148 at c1bfb747

## How it showed

In the fleet `models`, a primary that had never changed still held a session which nobody had used for 18 s of service.

## What caused it

The changes of model had no part in it. A primary that found that it had been paused, or that its clock had jumped, skipped that time twice: once for the pause, and once for not serving.
The second skip threw away the part of a second that had been served before. Three jumps cost this cell 1.5 s. With a pause in every second, nothing would ever have expired.
Seed 101001551 of `first` had that cause too.

I first guessed at a seat that went on stamping the session, and then at the primary's broken links.

Seed 101000254 of `sited` had a second cause. In a catch-up, a standby [joined two stamps](age-starts-again.md) in a new line after it had told the primary its lines. The primary then fetched a stamp of no known age, and took the session for fresh.

## The fix

A tick skips once. A standby's `Filled` has the clock of each such line among its pieces.

## What it cost

One byte in most `Filled` messages.

## The tests

`test_a_jump_of_the_primarys_clock_takes_nothing_from_the_service_before_it` in `tests/sim/test_outlasting.py`, the seed in `tests/sim/test_open_seeds.py`, and the last of `tests/replication/test_catch_up.py`.

## A later alarm

Seed 102000558 of `models` was overdue at 957b61d8, and passes since only because the run has shifted. Its primary was isolated for its last 1.1 s, and expired the session alone. The next primary dropped it at its first second of service.
Seed 102000727 of `third` was the same, with a primary that was mute for its last 1.5 s.

Both were false alarms. In each, every other copy had the session at 16 s of age, one second short of its expiry, while the judge had counted over 17 s. It took the cut-off primary's last moments for service that the standbys had seen.
When a primary stops, the judge now takes back the time since another disk last synced for it. With that change alone, both seeds pass at 957b61d8. `tests/sim/test_excuses.py` checks that no more is taken back, and plants overdue text across a takeover.
