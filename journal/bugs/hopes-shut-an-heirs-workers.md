# Long prompts that two cells kept refusing shut the cells of their heir

State: fixed

Found by: a tester of the fixes to claims

## How it showed

With no fault, two empty cells kept refusing a prompt of 13,000 tokens. Their heir had two workers, and under a quarter of its cache of 16,000 was spoken for. It refused riders of 1,200 tokens for all of 20 s. With two servers, 8abbf692 does the same.

## What caused it

An heir keeps up to 45% of its cache for a text that an empty cell [hopes to admit](no-room-for-a-long-reply.md). Each worker kept 45% of the whole cache, so two kept all that newcomers may have. [The room that is kept in doubt](no-cache-after-a-doubt.md) had the same mistake.

## The fix

The workers divide that 45%.

## What it cost

A busy heir with workers clears less room for such a text, so a long prompt may be refused for longer. That was not measured.

## The test

`test_hopes_at_two_workers_leave_the_heirs_own_riders_their_part` in `tests/sim/test_long_texts.py`.
