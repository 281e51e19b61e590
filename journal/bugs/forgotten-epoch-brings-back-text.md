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

## A wait from the other history

Seed 410000671 of `restores` at ef936a1c shows the stated limit in a form that the judge does not excuse.

| Second | What happened |
| --- | --- |
| 26.7 | A rider asked again for her reply while the cell was in doubt. She was told to wait, and that wait was saved. |
| 39.1 | Everything was backed up, and then restored from 18.5 s, before the wait. This second history served for 44 s, and the reply expired. |
| 83.8 | The store and all disks but one were restored from 39.1 s. |
| 84.5 | The one other disk's marks covered the reply. But the wait's line was unknown there and so still open, and the reply took the wait's stamp. |

The same disks would result if the history with the wait were the later one, and the other disk a backup. Her reply must then be kept, so [nothing can order the two](../histories-that-never-met.md#what-no-design-can-do). The judge follows each history in which a reply was shown, but not one in which its rider only waited. It was left as it is, so the seed still fails.
0.7.0 fails the seed too, over the same session, which its judge calls overdue.

`test_a_wait_on_restored_disks_brings_back_no_reply_that_another_disk_saw_expire` in `tests/sim/test_forgotten_epoch.py` is expected to fail, and does on 0.7.0 too. It passes if the rider never waits.
