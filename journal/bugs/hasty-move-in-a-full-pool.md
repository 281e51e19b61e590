# A hasty move broke the 2 s in a pool that was keeping them

State: fixed

Found by: runs of the scenario with four full heirs on real processes, on a quiet machine

## How it showed

Four stations were each as full as their slow verifiers allow. One server died, and came back 25 s later. In five runs of nine the longest wait outside the failover was 1.82, 1.90, 1.93, 1.94 and 2.09 s.
In nine runs of 0.3.0 it was at most 1.62 s. The simulator did not show it.

## What caused it

The heir checked two cells, with help from the others, and waits were about 1.55 s. [The rule for an overfull verifier](recovery-on-a-slow-verifier.md) counts every session against the heir's own batches.
So as soon as the home was back, it moved the cell at once, at no chosen moment, and the move added 0.35 s. The logs of the run of 1.90 s show that move. Those of the other four were not kept.

The first guess was the heir's CPU at the takeover. But the long waits came 26 s later.

## The fix

With lending, that rule applies only once a wait has passed 2 s. Until then the return home is a planned move, which waits until it fits.

## The test

`test_a_crowd_that_lenders_serve_in_time_is_not_moved_in_haste` in `tests/core/test_handover_rule.py`. It tests the rule, and not a fleet. With the fix, three fresh seeds on real processes waited 1.61, 1.61 and 1.77 s.

## What it cost

A pool whose lenders cannot help leaves an overfull verifier half a second later, when a wait has already broken the 2 s.
