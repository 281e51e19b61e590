# One price for each verifier, and new sessions placed by speed

## The problem

On `uneven-line` the busiest station's riders got 2 tokens/s and many were refused, while riders a few stops away got 30. A cell borrowed only from four neighbours, only their spare slots, and a session on a
helper otherwise had just its due turns. A station with batches of 400 ms gave 2.5 tokens/s beside two idle fast ones, since every limit was worked out from the primary's own verifier.

## The design

- **Placing** (8ce6166). Verifiers are compared by a batch, plus one turn for each session at their measured speed. A helper counts one more batch and a round trip, which is what a loan costs. That is the whole margin, so it has no constant.
- **The price** (8ce6166). Each verifier moves its price at each batch, towards 1.1 winners a slot. Its own riders and its guests share the slots in proportion to their winners. The price travels with every verdict,
  and is out of reach while the verifier gives only due turns.
- **Loans.** While a helper has one, the next waits until it is half a batch.
- **Whole copies** (b360652) draw a session to or from home by the same comparison. Without that, a helper that came back stayed empty until replies ended.
- **The floor** (5e6d9a7) is 6 where the mean rate is 8.5 or more. A floor of 5 gave the slowest 5% only 4.6 on `rush-hour`. It begins to rise at a mean of 7.5. Beginning at 7 cost `ranked-token-cost` goodput for nothing.

## What each change gave

`uneven-line`, simulated on one seed, from 25 to 38 s. Two quiet neighbours were then paused. The last column is the longest wait that is allowed 2 s.

| | Tokens/s | Slowest 5% | Loans a second, in all | Wait |
| --- | --- | --- | --- | --- |
| Before | 8,806 | 1.6 | 45 | 1.63 s |
| Placing and the price (8ce6166) | 10,157 | 4.4 | 350 | 1.56 s |
| With 0.9 winners a slot (`WANTED` there) | 10,100 | 3.6 | 351 | 1.56 s |
| With 1.4 | 9,994 | 4.3 | 363 | 1.59 s |
| **With the floor** (5e6d9a7) | 10,036 | 5.5 | 351 | 1.48 s |
| And small loans gather for 0.1 s (b2ded07) | 10,041 | 4.8 | 328 | 1.54 s |

I did not run placing and the price apart. I had expected gathering to halve the loans, and it saved 7%. The busiest primary sends 198 a second.
From 40 to 100 s the fleet gave 10,050 tokens/s, with no refusals. A rider had 9.6 at the busiest station, 9.3 at the second, and 11.9 elsewhere. Seven seconds after the second's server died, its riders had 9.4.

On real processes, with 20 AMD EPYC cores, `benchmarks/pool.py OUT scenarios/uneven-line.toml:54` ran three times on each commit in turn. That leaves out the fault. Every promise held.
In the first pair the host withheld about a tenth of the cores' time. The load generator ran at most 7 ms late at p99.

| | Tokens/s | Slowest 5% | First token at p99 | Busiest server's core |
| --- | --- | --- | --- | --- |
| 6b1ba53 | 8,362; 8,622; 8,615 | 1.7 in each | 4.3; 3.2; 2.7 s | 42%; 37%; 35% |
| b360652 | 9,900; 9,972; 9,974 | 5.4; 4.8; 5.2 | 0.86; 0.85; 0.84 s | 50%; 42%; 43% |

The slow station's six riders got 46 tokens/s each, in one real run.

## What it costs elsewhere

| | Before | After |
| --- | --- | --- |
| `assistant`, real, three runs of 48 s | 3,595; 3,653; 3,662 | 3,607; 3,658; 3,649 |
| `rush-hour`, simulated like the rest; its slowest 5% | 6,305; 4.6 | 6,263; 5.3 |
| `token-cost`; `weak-signal` | 4,044; 2,965 | 4,052; 2,968 |
| `assistant-fleet`, from 25 to 45 s | 27,338 | 27,910 |
| `network`, from 25 to 42 s; its loans a second | 22,289; 2 | 22,140; 1,093 |
| `helper-lost`; its first token at p99; its slowest resume | 3,883; 6.9 s; 2.7 s | 4,189; 9.3 s; 3.1 s |
| `train-moves`; `full-heirs` | 3,613; 7,081 | 3,808; 7,046 |
| 120 random fleets from seed 7300000, against 6b1ba53; their refusals | 50,087; 43,018 | 50,015; 43,204 |
| 90 with `--uneven` from 7200000; their refusals | 48,833; 16,345 | 52,567; 16,353 |

The worst of the 120 lost 12% (seed 7300044), and the worst of the 90 lost 6%. In seed 7300113 an heir's own cell got no token in the run, [as is known](bugs/full-cell-shuts-its-heir.md) with slow batches.
6b1ba53 passed that one and resumed late in 7300094. In two uneven fleets a slow station with five seats let no new request in for 15 s, both before and after. After the second fix below, 150 fresh uneven fleets from seed 7400000 kept every promise.

`network` gains nothing, since every verifier was already full. A few sessions of each busier station scatter over many helpers, so a loan holds 1.3 turns. A margin of 16% of the turn, never committed, changed neither figure.

## What went wrong

1. **I deleted offers wherever there is a cache.** With batches of 250 ms no helper may host, so such fleets stopped lending at all. Offers now serve just those helpers.
2. **A session bounced between two helpers for 5 s** (seed 7200014). Its slow primary judged their copies by its own top-up of 40 tokens, and they refused anything over 20. Each verifier now states its own (3f9dfc7).

## The forecast, and a server's CPU

`control/estimates/forecast.py` (65c4d05) takes the speed of the server that would give the turn, and how long work waits for its process. That wait is the lateness of its ticks, with single pauses left out.
I did not use the share of a core: a fast verifier keeps a process full with short waits.

In the simulator, with 500 phones and a cost for each function call:

| Each call takes | Before | Refusing, with a retry after 1 s (65c4d05) | **With a retry after 8 s** (b360652) |
| --- | --- | --- | --- |
| 20 µs | 500 seated, in time | The same | Not run |
| 30 µs | 500, late | Not run | 183 after 12 s, in time |
| 35 µs | 500, late | 79, late, and two needless failovers | 80, in time |

Refusing alone made it worse, since a refusal took about 100 calls and half of the process's time. There the rule errs towards refusing.

**On real processes it was not enough.** A hub that was held to one worker [still had waits of up to 6 s](bugs/one-process-admits-too-many.md). I had trusted the simulator.

The passes of `engine/recovery/guard.py` still stand. They take their limits from this forecast, but keep their own margins, and the pool's code is no shorter.

## Late waits on `full-heirs`

[One cause is fixed](bugs/late-waits-among-full-heirs.md), and was not the prices. With its servers and 3,600 phones on eight cores, the longest wait that is allowed 2 s was 2.23, 1.94 and 1.91 s at 6b1ba53, and 2.38, 2.47 and 1.88 s at b360652. The load generator ran 23 to 66 ms late at p99.

In an eighth-size simulation, waits are 1.53 s for as long as the server is dead, since admission lets the survivors spend half of the reserve. A helper that then pauses for 0.2 s gives 1.65 s. One that is cut off for 0.4 s
gives the heir's cells 2.04 s. So the fleet has under half a second of slack, and more needs fewer seats.
