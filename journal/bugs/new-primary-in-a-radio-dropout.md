# A primary that started in a radio dropout gave riders' places away

State: fixed

Found by: the check of the promises

## How it showed

The servers came back from a power cut before the radio did, or a primary was killed during a dropout of 22 s. All ten admitted riders lost their seats and shares. When the radio returned, newcomers filled the cache, and five to eight of the ten still had no token 20 s later. With no kill, all resumed within 0.5 s.

## What caused it

While a whole crowd is silent, seats are kept for up to two minutes from the last phone that was heard. A new primary had heard none, so for it those minutes were long over, and the inherited seats went after 10 s.

## The fix

A new primary counts the silence from when it began to serve. On real processes all ten kept their shares, and resumed within 0.4 s after the power cut and 3.3 s after the kill.

`test_a_primary_that_starts_in_a_long_blackout_keeps_every_riders_seat` in `tests/sim/test_dropouts.py` shows it.

## Cost

If a crowd really left during a failover, its seats are kept until 10 s after the next phone is heard, as they already were with no failover.
