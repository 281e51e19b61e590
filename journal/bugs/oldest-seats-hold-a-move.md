# A few phones with no spare link can hold up a planned move

State: open

Found by: [the check of the promises](../promise-checks.md), in which two returns home took 45 and 55 s

## How it shows

On real processes, 6 of a cell's 20 phones kept no spare link. The cell went home about 40 s after its home server had started again, in two of three returns. All that time the primary said that most phones did not reach it.
No wait was over 0.4 s. A drain is held in the same way, until it goes ahead after 15 s.

## What causes it

A successor is asked whether it hears most of a sample, which is the phones with the nine oldest seats (`cell/handover/reach.py`). If five of those keep no spare link, it does not, until one gives up its seat.
The simulator shows that: the drain is held if the six came first, and not if they came last. The real runs did not log the sample.

## What was considered

Neither of these was built.

- A sample that is spread over the seats changes whenever a seat does, and a phone must stay in it until it has answered a ping.
- The successor could judge only the phones that have a link to it. Links of idle phones could then hide that the seated ones do not reach it, and the move would break their 2 s.

## The test

`test_a_few_early_phones_with_no_spare_link_do_not_hold_up_a_drain` in `tests/sim/test_late_leaving.py` is expected to fail.
