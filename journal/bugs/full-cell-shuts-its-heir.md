# A cell of long replies outgrows its budget, and shuts the cell of its heir

State: open

Found by: the tester of the budget

## How it shows

Three cells are on three servers with caches, and do not lend. One is full of replies of several hundred tokens. The cell of its heir then admits nobody for as long as that lasts, even when it is empty.
Its riders are not refused either, but wait. Version 0.3.0 admitted them within 0.5 s.

In the simulator the full cell can still resume late: by 0.1 to 0.7 s on three seeds of six, with 16 slots, batches of 120 ms and replies of 800 to 1,000 tokens.

## What causes it

Admission counts a session's text as it is then. The replies grow faster than the heir's spare time can copy them, so a recovery stays over [its bound](one-budget-for-every-wait.md): 2.9 to 3.9 s, against 2 s.
The primary then tells the heir that it has turns for no sessions of its own.

## What was tried

| The heir may admit | Its cell | Seeds of six that resumed late |
| --- | --- | --- |
| What the budget leaves, as now | Shut | 3 |
| What fits the batches that the inherited turns take anyway (f30ce59) | An empty one admits within 0.6 s | 6, by up to 1 s |
| One whole batch | Not measured | Late on the one seed that was run, which holds now |

I had thought the second free, since it adds no batch to a round after the failover. It is not, probably because the heir's own turns also take the time in which it makes copies. A refused newcomer is better than a late token, so it was undone.

## What might fix it

Admit a session to the full cell only if its reply's growth can be copied too. The heir would then keep its turns, and the full cell would seat fewer.

## The tests

The last two in `tests/sim/test_open_waits.py`, which are expected to fail.
