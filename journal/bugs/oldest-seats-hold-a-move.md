# A few phones with no spare link could hold up a planned move

State: fixed

Found by: [the check of the promises](../promise-checks.md), in which two returns home took 45 and 55 s

## How it showed

On real processes, 6 of a cell's 20 phones kept no spare link. The cell went home about 40 s after its home server had started again, in two of three returns. All that time the primary said that most phones did not reach it.
No wait was over 0.4 s. A drain was held in the same way, until it went ahead after 15 s.

## What caused it

A successor is asked whether it hears most of a sample, which was the phones with the nine oldest seats. If five of those kept no spare link, it did not, until one gave up its seat.
The simulator showed that: the drain was held if the six came first, and not if they came last. The real runs did not log the sample.

## The fix

For a planned move the sample is the 63 seated phones whose names have the lowest hashes (`cell/handover/reach.py`). In a small cell that is all of them. In a large one it is blind to who came first, and a change of one seat changes one name at most.
The successor's side is as it was, so one on 0.3.0 answers the same question.

## The test

`test_a_few_early_phones_with_no_spare_link_do_not_hold_up_a_drain` in `tests/sim/test_late_leaving.py`. The real runs were not repeated.

## What it cost

While a planned move is wanted, its successor pings up to 63 phones where it pinged nine. A cell in which most phones keep no spare link still waits.

## What was considered

Neither of these was built.

- A sample that is evenly spread over the seats changes whenever a seat does, and a phone must stay in it until it has answered a ping.
- The successor could judge only the phones that have a link to it. Links of idle phones could then hide that the seated ones do not reach it, and the move would break their 2 s.

## A regression from this fix

The tester of the budget found it. The new sample included newcomers that wait for prefill, and a client opens no spare link before its first tokens. Once they were over half of the seats, the move waited for as long as their queue lasted.
On real processes a drain took 16.1 s where it had taken 2.9 s, and a cell that had been home at 19 s was not home at 70 s.

Such newcomers are now in the sample only if no other seated phone has a link. After the move they must dial the new primary, as they did before.
The test is `test_newcomers_that_wait_for_prefill_do_not_hold_up_a_drain`, in the same file.
