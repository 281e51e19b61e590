# By default, a second loss keeps riders waiting for over the promised 5 s

State: open

Found by: the tests of overlapping losses, once they ran with the default `losses = 1` again

## How it shows

A pool of up to eight zones is promised 5 s when it loses verifiers in one more zone than `losses`. With the default that is a second loss. In 0.7.0 every test of that set `losses = 2`, so nothing checked the promise.

These are those tests with `losses = 1`, in the simulator at 89a01050. No token was lost or changed in any.

| Fleet | Lost | Longest wait |
| --- | --- | --- |
| Four busy stations that lend | A primary and a standby together | 8.4 and 8.8 s, by the standby |
| The same without lending | The same | 7.7 s with one standby, and in time with the other |
| Seven stations | The same | 6.0 s |
| Five servers, one of them drained | The same | 10.0 s |
| Four stations with full caches | The same | 5.6 s |
| Six stations | Two neighbours together | 5.9 s |
| Four stations, one of them full | A primary, and a helper 3 s later | 5.7 to 6.3 s, in all seven runs |
| Four stations with batches of 0.3 s | A primary, and a helper 5 s later | At least 7.0 s |
| Seven stations, one of them full | A primary, and a helper 1 to 6 s later | In time, in all four runs |

In five of those runs, riders who had been served since the second loss also waited for over 2 s, and for up to 5.1 s.
A cell that lost only its two standbys kept its 2 s in every run, while the cells that those had led waited for up to 9.3 s.

## What causes it

No rule keeps this promise. With `losses = 1`, [the forecast](../../docs/pool.md#the-forecast) supposes only the loss of one zone, and admission and copies fill all the time that this leaves. A second loss brings about twice the cold text to fewer heirs.
The promise was written to match a checker's allowance, and not to describe a rule.

The heirs are not idle. In every late run but one, each survivor that helped spent 2.8 to 3.6 of the 5 s on prefill. The rest must cover noticing the loss and its own riders' turns. So a better order of work could win little.
The exception is the fleet with batches of 0.3 s, whose survivors spent only 0.8 and 1.1 s. Why was not traced.

## What a fix would need

None was tried.

| Option | What it would cost |
| --- | --- |
| With `losses = 1`, also suppose the loss of two zones, and give it 5 s | Seats and copies. It lies between today's default and `losses = 2`, which holds two helpers' loss to 2 s and gave [about 11,600 tokens for 14,140](../room-for-one-loss.md#what-one-loss-costs) among crowded caches. |
| Make `losses = 2` the default | All of that. Its tests pass. |

[A second loss before the room is won back](more-servers-lost-than-planned-for.md#a-second-loss-before-the-room-is-won-back) is the same bug, among unlike verifiers.

## The tests

Those that are marked `ONE_TOO_MANY` or take `ROOMS`, in `test_two_losses.py`, `test_budget.py`, `test_neighbours.py` and `test_open_waits.py` of `tests/sim`, are expected to fail with `losses = 1`. They fail as expected only by being late.
