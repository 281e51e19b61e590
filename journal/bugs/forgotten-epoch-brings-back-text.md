# A server that returns with a forgotten epoch brings back expired replies

State: partly fixed

Found by: [the storms](../promise-checks.md#storms-on-the-rules-of-050)

## How it showed

One server slept through a power cut, the other two disks were blank, and the record store was restored. The cell served in doubt for over twice `retention_s`, and answered `unknown_session` for the old replies.
When the server returned, 11 of those were read back, up to 73 s after they were last served, with a retention of 15 s.

## What caused it

The doubting primary's line was old enough to close every other. But the returning server knew epoch 3007, and the cell had leapt only to 1004. That deposed the primary, and the recovery began a line at 0, which closes nothing.
Nothing orders the two older lines, since they had never met.

## The fix

A serving primary whose line is that old closes the lines that its missing server names, by the usual confirmed write, before it gives way. The recovery then merges those marks. Text that a waiting phone has named is kept, as always.
Taking the higher epoch and keeping the line was not built, as it would be a fourth way to begin a term.

## What is left

If the server returns during a power cut, no old line is running to meet it, and the replies come back for up to `retention_s`. By reasoning, the same holds if it was a paused primary, whose first write deposes the other.

A reserve that was given up can also return with a forgotten epoch to a cell that does not need it. Its own record, which has the higher epoch, still counts on its copy, so it never drops it, and nobody calls it.
The text stays on that disk until the cell next takes a census. Wiping a server that was given up, before it starts again, avoids that.

`tests/sim/test_forgotten_epoch.py` shows the fix, the power cut and the reserve.
