# Planning a fleet's verifiers

An agency must know how many GPUs to buy before it has any. `plan` could only say how many riders one station serves.

| Option | Why, or why not |
| --- | --- |
| Arithmetic alone: the work in full batches, over the zones that survive | It is instant, and too hopeful. For `line` it says that 3 verifiers do, with two of them 85% busy after a loss. |
| A queueing model of an ideal router | Not built. It would be quick, but would say what a better product could do, and drift from this one. |
| Simulating the whole fleet | `line` takes about 8 minutes of one busy core, for 37 asks a second. A storm day has 31 times as many. |
| Simulating a slice, from the arithmetic's size upwards | Chosen. It runs the real admission and pool, and its cost does not grow with the fleet. |

A slice has one verifier from each of up to five zones, with its part of the asks. It leaves out what a wider pool gains by evening out its load. Riders do not draft.

With 0.6.0's admission, `line`'s costs and riders, 37 asks a second and three zones, it found 5.6% on time with 3 verifiers, and 100% with 6. That took six and a half minutes of one busy core.
The first figure is far below the 77% of `line` itself, whose verifier returns after 25 s and whose riders draft. No answer has yet been checked against a whole fleet, simulated or real.

The answer is a multiple of the zones, which is coarse for a small fleet. A run of a minute can also miss a backlog that grows very slowly, though the first size tried can already do the work in full batches.

## Drafts never seat fewer

At 5 tokens/s on `assistant`'s costs, `plan` once seated 453 riders with no drafts, but only 260 with chains and 304 with trees. At f19ac312 it seats 453, 516 and 557, with the default crowd.
