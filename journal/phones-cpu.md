# The CPU of the simulated phones

## The problem

The phones cost more CPU than the primary that they load, and a late load generator makes a run measure itself. In a profile of
`fast-verifier`, 43% of their time was inside the event loop, and a further 31% in its timers' callbacks. There is a timer for every drafted
token, and `rush-hour` drafts seven tokens for each ack.

## Method

The machine was busy, and the same code varied by 20% from run to run. So the variants ran side by side in one run, each in its own
process with an equal part of the phones. Figures are CPU seconds in a 25 s run, and only those in one row can be compared.

| Scenario | Before | After | Change |
| --- | --- | --- | --- |
| `fast-verifier` | 8.0 and 8.4 | 6.9 and 7.2 | A timer wheel with 1 ms slots, and no decoding of repeated heartbeats: kept, 81681a6 |
| `rush-hour` | 8.2 | 7.2 | The same |
| `rush-hour` | 7.3 | 6.2 | Slots of 4 ms: not kept |
| `fast-verifier` | 8.9 | 8.7 | Sleeping between slots, so that sockets are read in groups: not kept |
| `rush-hour` | 8.5 | 8.2 | One timer for each message, with tokens handed over in groups: not kept, 96d53b9 |
| `fast-verifier` | 11.2 | 11.2 | The same |

Slots of 4 ms save 15%, but every draft would leave about 3 ms later, which makes the phones slower than the scenario says.

I expected the last change to save a quarter. It took the timers from 372,000 to 101,000, and the simulator gave the same goodput
to the last digit, so it was right. But once timers were cheap, setting them again at each order cost what it saved, and it needed
a second drafter interface in the client.

## What remains

One process runs the 800 phones of `rush-hour` on 60% to 70% of a core. Of that, 19% is sending on sockets, two drafts for each
ack, and about 24% is the stand-in's own hashing and bookkeeping. The interpreter was built without profile-guided optimisation.

## A hub's crowd

For `hub`, the phones took 9.3 cores and their shapers 4.3, or 530 µs a turn. A turn has about eight drafted tokens, each with a timer and two hashes, besides its messages and heartbeats.
`perf` put 73% of a phones' process in the interpreter and 10% in the kernel, and 53% and 32% of a shaper. No function had over a tenth.

| Tried | Phones; shapers, in cores |
| --- | --- |
| Fewer calls for each token, ack, tick and message, with the same simulated results (e083dcdd, kept) | 9.6; 4.4, on another machine and with drafts an eighth longer. The one run of the old code beside it lost a quarter of its CPU to the host, so no gain was shown. |
| 12 processes, and not 16 | 8.7; 4.3. Not kept, since `hub-lost` needs 10.6. |
| Slots of 1.5 ms | 8.4; 3.9, beside 8.5; 4.0 for a tenth fewer turns. Not kept, since it delays every message. |
| Huge pages, through `malloc` | 9.3; 4.3 |

A shaper in C could save at most two thirds of its 4.3 cores, but the simulator would then need a second copy of its rules. It was not built.
