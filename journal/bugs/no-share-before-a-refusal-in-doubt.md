# A phone loses its share just before a cell in doubt refuses it

State: fixed

Found by: [the ninth check of the promises](../promise-checks.md#the-ninth-check-of-050)

In three runs on real processes, after a restart on old disks, two admitted phones had no share for up to 0.49 s. The cell, which was in doubt, then told them to wait.

A new primary keeps a seat for each recent session that it holds, and its first table of shares replaces the last primary's. Those phones' sessions were only on the missing server, so the table left them out.
A primary in doubt now asks the shaper first, and keeps a seat for every phone that holds a share. `tests/sim/test_doubt.py` shows it in the simulator. The real runs were not repeated.
