# What the fixes to waits cost

State: fixed

Simulated runs of the packaged scenarios with their own seeds, by `draftcell simulate NAME`.
Each entry is one run: goodput in tokens a second, and then the longest wait that no fault excuses. Every run kept its times, and every phone was served.

| Scenario | The last release, b130ed3 | With [the bounds on a batch](prompt-that-fits-no-batch.md), bdd70c0 | With the fixes to seats, slots and helpers, 13da654 |
| --- | --- | --- | --- |
| `rush-hour` | 6,330; 0.78 s | 6,330; 0.78 s | 6,328; 0.78 s |
| `assistant` | 3,617; 0.94 s | 3,617; 0.94 s | 3,610; 0.94 s |
| `assistant-fleet` | 25,680; 1.39 s | 25,710; 1.44 s | 25,672; 1.45 s |
| `helper-lost` | 4,511; 1.80 s | 4,427; 1.74 s | 4,463; 1.61 s |
| `network` | 21,476; 1.38 s | 21,473; 1.38 s | 21,475; 1.51 s |

`rush-hour` refused nobody in any of them. The last column also holds the other fixes that were made by then, so no single fix was measured alone.
With [the budget for loans](one-budget-for-every-wait.md), at 6852cd5, `rush-hour` was unchanged and `helper-lost` gave 4,431 and 1.63 s. The other three were not run again.

With the fixes for [trains](train-into-a-full-cell.md), [power cuts](cold-caches-after-a-power-cut.md), [relays](phone-that-asks-for-no-relay.md) and [spare links](drain-with-no-spare-link.md) together:

| `rush-hour` | `assistant` | `assistant-fleet` | `helper-lost` | `network` |
| --- | --- | --- | --- | --- |
| 6,328; 0.78 s | 3,613; 0.94 s | 25,744; 1.43 s | 4,431; 1.67 s | 21,461; 1.39 s |

Only `helper-lost` refused anyone. `assistant`, `assistant-fleet` and `network` were run before the last changes to which verifier checks a rider who has moved.

## On real processes

At 7d3695e, by `benchmarks/goodput.py`, on a quiet machine of 32 cores. The two commits ran in turn, three times each, and every run kept its promises.

| Scenario | Goodput at b130ed3 | At 7d3695e | The slowest 5%, before and after | The primary's CPU for a token, in µs |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,258; 6,272; 6,263 | 6,247; 6,244; 6,252 | 4.8; 4.7 | 36.6; 43.3 |
| `assistant` | 3,693; 3,694; 3,683 | 3,695; 3,686; 3,690 | 2.1; 2.1 | 61.8; 71.5 |
| `fast-verifier` | 21,532; 21,312; 21,446 | 20,227; 20,552; 20,710 | 11.6; 10.2, and once 8.7 | 39.9; 46.1 |
| `helper-lost` | 2,659; 2,608; 2,671 | 2,445; 2,533; 2,507 | 1.6; 1.4 | 49.4; 71.2 |

The last two columns are medians. In `helper-lost` the slower of the two resumes fell from 2.8 to 3.3 s, to 2.2 to 2.4 s.

Again at aaf6ba7, in the same way. Each entry is the three runs' goodput, and then their longest wait outside failovers.

| Scenario | b130ed3 | aaf6ba7 | The primary's CPU for each token |
| --- | --- | --- | --- |
| `rush-hour` | 6,262 to 6,266; 0.86 s | 6,250 to 6,255; 0.85 s | 18% more |
| `assistant` | 3,690 to 3,691; 1.01 s | 3,686 to 3,691; 0.99 s | 16% more |
| `fast-verifier` | 21,437 to 21,489; 0.83 s | 20,884 to 20,964; 0.90 s | 17% more |
| `helper-lost` | 2,673 to 2,742; 2.12 s, which broke the 2 s in one run | 2,491 to 2,555; 1.97 s | 52% more |

## The hard scenarios on real processes

Six scenarios near the limits, on a quiet machine of 32 cores, with a fresh seed for each run. Each entry is the longest wait outside failovers in three runs, in seconds, and then the median goodput.

| Scenario | b130ed3, beside 077bdb7 | 077bdb7 | b130ed3, beside 71c26b6 | 71c26b6 |
| --- | --- | --- | --- | --- |
| Four full heirs | 1.54, 1.58, 1.58; 9,439 | 1.82, 1.62, **2.09**; 9,528 | 1.61, 1.64, 1.63; 9,479 | 1.61, 1.61, 1.77; 9,367 |
| A slow verifier | 1.27, 1.48, 1.39; 142 | 1.28, 1.26, 1.51; 142 | 1.36, 1.43, 1.30; 144 | 1.32, 1.27, 1.34; 138 |
| A helper is lost | 1.53, 1.51, 1.68; 2,626 | 1.59, 1.59, 1.52; 2,450 | **2.08**, **2.01**, **2.32**; 2,732 | 1.50, 1.71, 1.59; 2,397 |
| Trains move riders | 1.24, 1.23, 1.20; 4,142 | 1.30, 1.29, 1.30; 3,635 | 1.23, 1.22, 1.21; 4,159 | 1.31, 1.31, 1.31; 3,557 |
| A train arrives | 1.39, 1.37, 1.39; 1,857 | 1.35, 1.38, 1.34; 1,886 | 1.36, 1.38, 1.33; 1,848 | 1.43, 1.34, 1.37; 1,837 |
| A crowd asks | 1.32, 1.34, 1.32; 988 | 1.32, 1.31, 1.33; 931 | 1.34, 1.31, 1.32; 959 | 1.32, 1.33, 1.31; 909 |

The runs in bold broke the 2 s, and all the others kept every promise. The one at 077bdb7 led to [a fix](hasty-move-in-a-full-pool.md).

## Large fleets

At 31d00d6, by `benchmarks/goodput.py`, two scenarios at a time on 16 cores each. Each entry is three runs' goodput, and then their longest waits outside failovers. Bold runs broke a promise. `network`'s goodput is that of its packed cell.

| Scenario | b130ed3 | 31d00d6 |
| --- | --- | --- |
| `rush-hour` | 6,271, 6,267, 6,271; 0.84, 0.83, 0.83 | 6,262, 6,262, 6,255; 0.83, 0.83, 0.83 |
| `helper-lost` | 2,700, 2,692, 2,754; **2.33**, 1.89, **2.22** | 2,472, 2,415, 2,480; 1.90, 1.69, 1.53 |
| `assistant-fleet` | 21,569, 18,549, 27,233; **6.23**, **5.12**, 1.59 | 18,983, 20,201, 17,036; **3.36**, 1.77, **3.33** |
| `network` | 2,619, 2,677, 3,412; **7.32**, **3.71**, 1.70 | 1,795, 1,985, 1,788; **3.93**, **5.30**, **3.15** |
| Seconds that the virtual cores waited for their host, in all | 336, 186, 11 | 180, 68, 158 |

The last two scenarios [were short of CPU or late for another reason](large-fleets-on-few-cores.md), so their figures are a poor measure of the fixes.

## Before 0.6.0

0.5.0 and c25d76fb ran on a machine of 32 cores, with seeds 7301 to 7303, and several scenarios side by side on their own cores. Only `bench`'s own checker judged them, as the separate audit was given another seed by mistake.

| Scenario | 0.5.0 | c25d76fb |
| --- | --- | --- |
| `hub-lost`, 20 cores: goodput | 36,552; 40,396; 44,272 | 24,583; 23,975; 24,819 |
| Its refusals | 14,836; 553; 632 | 22,343; 41,402; 70,745 |
| Its violations of fairness | 0; 0; 0 | **295; 216; 310** |
| `cut-off-station`, 6 cores: goodput | 11,319; 12,062; 12,706 | 10,704; 10,434; 9,936 |
| `live-notices`: goodput | 3,630; 3,610; 3,648 | 3,632; 3,599; 3,622 |

In `hub-lost`, 0.5.0 kept every promise, and c25d76fb's waits reached 3.4 s. In `cut-off-station`, one run of each broke the 2 s (2.44 s). Every run of `live-notices` kept its promises.
The host withheld 172, 100 and 26 core-seconds in 0.5.0's runs of about 455 s, and 216, 306 and 494 in the others, of about 408 s.
[The page on performance](../figures-0.6.0.md#060-beside-050) has these runs' `district-power-cut`, `strong-station` and `uneven-line`, and later runs of the three above.
