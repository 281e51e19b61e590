# A doubt ended without a former candidate that had the text

State: fixed

Found by: [the review of changes to tests](../test-changes.md)

## How it showed

A cell's home was moved, so the old home stopped being a candidate and kept its copy. Seven of the eight candidates then lost their disks while the eighth was paused, and the cell recovered in doubt.
When the eighth woke, the doubt ended, and a rider could not resume a reply that the old home still had.

The simulator's judge had just been changed to excuse a cell in doubt for such a copy (044ac7df), rightly, since the cell cannot know of it and the phone waits. That raised the question of who fetches it later.

## The cause

Only the missing server remembered the former candidate. A recovery takes that list from every server that answers, but the census that ends a doubt used only the primary's own.

## The fix

That census also merges the former candidates that the returning server names (2f15a0db). `tests/sim/test_former_candidates.py` has the history, which fails without it.

That missed a server which woke between the claim and its census, a span of about 2 ms in the simulator. It was merged, no doubt began, and nobody asked the old home. Since 3352ad1d the first census takes its list too.

## The cost

If such a server is dead, the doubt lasts until it returns, is given up or is forgotten.
