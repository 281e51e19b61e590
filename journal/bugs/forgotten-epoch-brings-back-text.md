# A server that returns with a forgotten epoch brings back expired replies

State: open

Found by: [the storms](../promise-checks.md#storms-on-the-rules-of-050)

## How it showed

One server slept through a power cut, the other two disks were blank, and the record store was restored. The cell served in doubt for over twice `retention_s`, and answered `unknown_session` for the old replies.
When the server returned, 11 of those were read back, up to 73 s after they were last served, with a retention of 15 s.

## What caused it

The doubting primary's line was old enough to close every other. But the returning server knew epoch 3007, and the cell had leapt only to 1004. That deposed the primary, and the recovery began a line at 0, which closes nothing.
Nothing orders the two older lines, since they had never met.

## What would fix it

A primary that is outdone only by its missing server, and can still have a write confirmed, could take the higher epoch and keep its line. That is not built. A power cut at that moment would still have the same result.

`tests/sim/test_forgotten_epoch.py` shows it, beside the same history with no forgotten epoch, which holds.
