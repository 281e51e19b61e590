# A server that returns with a forgotten epoch brings back expired replies

State: fixed; a meeting in a power cut, after the store was restored too, is a [stated limit](../../docs/promises.md#what-no-design-can-promise)

Found by: [the storms](../promise-checks.md#storms-on-the-rules-of-050)

## How it showed

One server slept through a power cut, the other two disks were blank, and the record store was restored. The cell served in doubt for over twice `retention_s`, and answered `unknown_session` for the old replies.
When the server returned, 11 of those were read back, up to 73 s after they were last served, with a retention of 15 s.

## What caused it

The doubting primary's line was old enough to close every other. But the returning server knew epoch 3007, and the cell had leapt only to 1004. That deposed the primary, and the recovery began a line at 0, which closes nothing.
Nothing orders the two older lines, since they had never met.

## The fix

A serving primary whose line is that old closes the lines that its rival names, by the usual confirmed write, before it gives way. The recovery then merges those marks. Text that a waiting phone has named is kept, as always.
Taking the higher epoch and keeping the line was not built, as it would be a fourth way to begin a term.

## What was left

That fix missed a server that returned during a power cut, a paused primary, and a server that had been given up and was not needed on its return.
[Histories that never met](../histories-that-never-met.md) has the rules that followed, and the argument for the limit. `tests/sim/test_forgotten_epoch.py` shows each case.
