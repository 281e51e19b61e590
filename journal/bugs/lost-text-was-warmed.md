# A text that lost a merge is still prefilled

State: fixed

Found by: `chaos`, at 44cbeef1

In seeds 104000179 and 104001331 of `wavering`, a batch held a text that was neither a session nor a prefix. In the first, `_running` in `cell/node.py` warmed a text that had lost a merge.

Such a text is never served under its own id, so `_running` now leaves it out, at no cost. The test is `tests/sim/test_lost_texts_stay_cold.py`.
