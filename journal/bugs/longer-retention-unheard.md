# A cell that has not heard of a longer retention expires text by the old one

State: impossible

Found by: the author of [the marks that carry their retention](forgotten-retention.md), by reading; shown in the simulator

## How it shows

The operator lengthens `retention_s` while a cell's servers reach neither etcd nor any server that has the edit. The cell goes on serving, and deletes replies at the old age. A rider who counts on the new one gets `unknown_session`.

## Why no fix is possible

In another history the same servers are cut off, and nobody edits anything. They get the same bytes. There they must stop serving the text at the old age, and let go of it within about a minute. Deleted text cannot be brought back when the news comes.

## What was tried

A cell counts no seconds while the store does not answer, since that is where an edit would come from. [The script](forced-choices.py) plants it in the real code.
The replies are then kept after the edit. Without the edit they are kept and served too, for as long as the cut or an outage of etcd lasts. That would break the promise of deletion at every such fault, to cover an edit that is made during one.

What can be done is done already. The primary takes the longest retention of its own edition, the record and every server that it hears, even if it cannot take the rest of that edition.

## The tests

The last two of `tests/sim/test_forced_choices.py`, of which the first is expected to fail.
