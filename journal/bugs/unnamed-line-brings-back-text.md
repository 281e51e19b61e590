# A forgotten term whose line no record named brought back expired replies

State: fixed

Found by: `chaos`, with seed 410000194 of `sited` at ef936a1c

## How it showed

| Second | What happened |
| --- | --- |
| 7.1 | A site that could not reach the store began epoch 2006 by itself. Its new line took three sessions. |
| 7.4 | The home was killed, before that line's first second had ended. Its folder was then restored from earlier, so only the site disk knew of the term. |
| 19.0 | With the site disk down, another server recovered the cell as epoch 1008, in doubt of it. The three sessions expired there. |
| 67.2 | The site disk returned, and its higher epoch deposed the primary. |
| 68.5 | The next recovery had merged the site disk's copy, and held the three sessions for a whole new retention. |

The store was restored in that run too, but had no part in it. A site's own terms reach no store, so one restored folder is enough to forget them. It is therefore not [the stated limit](forgotten-epoch-brings-back-text.md), which needs the store, all disks but one, and no primary that is serving when they meet.

0.7.0 passes the seed, since its timing differs, but fails the scripts below.

## What caused it

A serving primary [closes a rival's lines before it gives way](../histories-that-never-met.md#what-was-chosen). It took them from the rival's record, and from those of the rival's clocks that had moved. This line was in neither:

- A recovery's first swap names its line, but a site's own term serves with no swap.
- A line at 0 was passed over. It may belong to a real successor that has yet to fence the primary, whose writes would then still be confirmed.

Looking for the same mistake found two more forms. A home that was paused in such a term wakes and sends its record with no clocks, so its line was missed however long it had run. And a primary that begins a line while the store is down cannot name it either, and was missed in that line's first second.

## The fix

- A site's term names its open lines in its own record once its census is over, as a first swap would.
- A rival's line at 0 is closed too, if that rival does not know the primary's line (`lines.closable`). A successor knows it from its election.

Closing every line at 0 was not built, for the reason above.

## The tests

`test_a_sites_term_that_one_machine_remembers_brings_nothing_back` and `test_a_line_that_began_while_the_store_was_down_brings_nothing_back`, in `tests/sim/test_forgotten_epoch.py`.
Five of their eight cases fail on 0.7.0. With either half of the fix taken out, two fail. The seed passes.

The model has no rivals' messages, so it has neither the bug nor the fix.

## What it cost

A site's own record lists one more line, so its writes are a few bytes longer. No message was added, and no format changed.

## What was not shown

A paused primary whose line began while the store was down still sends a record that lacks that line. It was woken at five different moments, and brought nothing back at any. That is no proof that its clocks always arrive before its record. That form does need the store and every other disk to be restored.
