# A handover resumed a reply that had moved to another cell

State: fixed

Found by: [a second attack on the newest rules](../independent-check.md#a-second-attack-on-the-newest-rules)

## How it showed

A rider moved as the old cell was being drained. The new cell's question reached only the successor, which gave the session away and then resumed it on the link that the phone had left.
So both cells committed the same positions. The phone was not shown the old cell's tokens on any link that it still used.

## The cause

A question stopped the handed resume only if it came during the successor's term. One that it had kept as a standby did not.

## The fix

The resume is stopped when the question is answered (601d04d5). `tests/sim/test_handed_riders.py` has the history, which fails without it.
