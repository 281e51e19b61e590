# A text that lost a merge is still prefilled

State: open

Found by: `chaos`, at 44cbeef1

In seeds 104000179 and 104001331 of `wavering`, a batch held a text that was neither a session nor a prefix. In the first, `_running` in `cell/node.py` warmed a text that had lost a merge.

[A fix of one line](../unlanded/README.md) has a test, but time ran out before it was merged. So there is no cost and no expected failure.
