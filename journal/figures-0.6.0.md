# The runs that 0.5.0 and 0.6.0 published

These are as the manual of 0.6.0 gave them, by [its method](../docs/performance.md#method). Rates are tokens a second.

## 0.6.0 beside 0.5.0

For the first table, 0.5.0 and 581a719d ran in turn on 32 cores of their own, with a fresh seed for each pair, and every run passed its audit. Five scenarios have only two pairs. The other sections are of 0.5.0 or earlier.

| | Goodput: 0.5.0 | 0.6.0 | Refusals: 0.5.0 | 0.6.0 |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,223; 6,243 | 6,221; 6,233 | 0; 0 | 0; 0 |
| `hub` | 73,064; 73,818 | 62,440; 70,347 | 7,113; 7,063 | 51,217; 52,963 |
| `crowd-asks` | 955; 908; 954 | 944; 926; 949 | 0; 0; 0 | 0; 0; 0 |
| `full-heirs` | 7,783; 7,782; 7,895 | 7,695; 7,678; 7,800 | 21,831; 21,557; 21,809 | 25,523; 25,356; 25,390 |
| `helper-lost` | 4,043; 3,905; 3,982 | 3,916; 3,958; 3,819 | 270; 287; 266 | 456; 534; 597 |
| `slow-verifier` | 133; 142 | 136; 141 | 2,553; 5,885 | 3,249; 5,891 |
| `train-arrives` | 1,859; 1,882 | 1,876; 1,869 | 0; 0 | 0; 0 |
| `train-moves` | 3,756; 3,662 | 3,445; 3,521 | 0; 1 | 6; 18 |

The host withheld the most CPU in 0.6.0's first run, so that may overstate the cost. At p99, phones ran under 10 ms late, but up to 68 ms in `hub`. Its cells now admit 850 of their 1,000 phones.

Later, 0.5.0 and 650b4685 ran in turn with seeds 7401 to 7403, and three scenarios side by side on their own cores. **On 20 cores, `hub-lost` gives half of 0.5.0's goodput, and broke promises in every run.** Bold runs broke a promise, and the others passed their audit.

| | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `hub-lost`, 20 cores: goodput | **36,197**; 39,522; **35,161** | **19,451**; **18,458**; **18,052** |
| Refusals | 5,772; 8,776; 12 | 72,840; 40,891; 55,379 |
| Waits over 2 s | 68; 0; 1 | 96; 104; 3,827 |
| The longest outside faults | 2.49; 1.60; 2.01 s | 2.32; 3.52; 5.63 s |
| Resumes over 5 s | 0; 0; 0 | 0; 0; 121 |
| Times a cell was dark to new riders, by the audit | 0; 0; 0 | 7; 8; 8 |
| Phones' lateness at p99 | 158; 110; 147 ms | 25; 92; 242 ms |
| `cut-off-station`, 8 cores: goodput, with no refusals | 12,512; 12,918; 12,198 | 12,657; 11,655; 10,581 |
| Phones' lateness at p99 | 31; 16; 44 ms | 7; 35; 111 ms |
| `live-notices`, 4 cores: goodput | 3,624; 3,610; 3,599 | 3,634; 3,597; 3,462 |
| Refusals | 10; 10; 11 | 9; 13; 8 |
| Phones' lateness at p99 | 5; 5; 6 ms | 4; 7; 25 ms |
| Core-seconds that the host withheld from all 32 cores | 269; 109; 323 | 19; 415; 709 |
| The run's length | 248; 271; 254 s | 219; 209; 217 s |

The host withheld more in 0.6.0's last two runs. But its first lost the least of all, so the host alone does not explain [`hub-lost`](bugs/late-waits-after-a-hubs-crash.md#hub-lost-on-20-cores).
Cut to 62 s, it gave 23,458, 24,316 and 22,624 tokens/s at bc8ee33d. Without [the rule for two losses](bugs/late-waits-after-a-hubs-crash.md#the-rule-for-two-losses) it gave 38,841, 39,131 and 36,053.

Three more scenarios ran only at c25d76fb, [beside others](bugs/costs-of-fixing-waits.md#before-060). Every run kept its promises, judged only by `bench`'s own checker.

| Goodput | 0.5.0 | c25d76fb |
| --- | --- | --- |
| `district-power-cut` | 6,028; 6,047; 6,051 | 6,055; 6,042; 6,047 |
| `strong-station` | 29,293; 29,558; 29,304 | 28,009; 28,893; 28,799 |
| `uneven-line` | 9,505; 9,413; 9,473 | 9,528; 9,405; 9,505 |

## On real processes

The versions ran in turn or side by side, before the last fixes. Starred runs lost over 5% of their CPU to the host.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| [`rush-hour`](rate-floor.md#what-it-costs-rush-hour): 600 phones | 6,260; 6,269; 6,267 | 6,233; 6,236; 6,244 |
| [`strong-station`](runs.md#on-real-processes) | 21,557; 24,926; 24,706 | 29,843; 29,323; 29,569 |
| [`hub`](hub.md#before-the-release): 8,000 phones on one server | 12,601; 28,023; 9,462 | 68,914\*; 74,103; 74,289 |
| Its longest wait | 18.2; 3.2; 12.4 s | 0.91; 0.90; 0.87 s |
| [`uneven-line`](even-prices.md#before-the-release), before its fault | 7,526\*; 8,683; 8,723 | 9,112\*; 9,953; 10,021 |
| Its slowest 5%, throughout | 1.7; 1.2; 1.2 | 5.1; 5.4; 5.3 |
| Its first token at p99 | 20; 28; 25 s | 0.91; 0.88; 0.87 s |
| [`live-notices`](notices.md#on-real-processes) | | 3,653 |
| Its first token outside faults: median; p99; staff's p99 | | 0.38; 1.19; 0.57 s |
| The median first token of 40 callers with one unnamed prompt and tool (`benchmarks/shared_prompts.py`) | unfinished; 18.5; 18.8 s | 1.98; 1.72; 1.71 s |

0.4.0 ran the hub's crowd separately, for only 20 s, joining three times as fast. The new hub took 4.9 cores and 1.3 GB.

These fell short:

- `hub` once missed its goal of 72,000, and takes 66 µs a token, against 40. With TLS it gave 73,326 and 72,498.
- `hub-lost` gave [55,550 to 60,152](two-hubs.md#at-full-length) before its fault, against 65,000.
- On two cores, `hub` gave [11,437 to 35,990](shedding.md#whole-runs), against 30,000. **Four of six runs broke the 2 s,** reaching 9.6 s.
- The higher floor costs `rush-hour` 0.5%.
- Sharing verifiers gains an even fleet nothing, and [slows the first tokens](one-price.md#what-it-costs-elsewhere) of `helper-lost`.
- `network` last gave [22,319](even-prices.md#before-the-release) before its faults, against 22,400 and 0.4.0's 22,337. Its busiest server takes 34% of a core, against 20%. With a fifth of the CPU withheld, waits reached 9.9 s.
- On few cores, [waits broke promises](../docs/known-issues.md).

## A metro

270 uneven stations with 306 cells and 89,687 phones (`benchmarks/metro.py 270`) ran for 240 s on 247 virtual machines, without TLS. Ordinary servers had two cores, and five were dead throughout.
These are the last two of [three runs](metro.md#a-third-time), which differ in code, seed and hosts. No token was lost or wrong, no cell was dark, and no operator acted. **But no run kept the 2 s.**

| | Earlier | Latest |
| --- | --- | --- |
| Goodput | 1,254,367 | 1,184,698 |
| From 40 to 80 s: slowest 5%; first token at p99 | 6.85; 0.86 s | 6.08; 0.94 s |
| Slowest resume: a hub's crash; a cut backhaul; 30 neighbours' power cut | 1.55; 0.31; 3.46 s | 2.57; 0.30; 4.77 s |
| Other waits over 2 s, among 1.4 million replies; the longest | **72; 2.1 s** | **2,235; 4.7 s** |
| Median cores: a hub; an ordinary machine's busiest process | 2.5; 0.48 | 2.6; 0.54 |
| etcd's requests and writes a second | 285; 80 | 300; 87 |
| `status`, whose goal is 3 s | 1.4 to 2.0 s | **3.0 to 3.5 s**, on a slower machine |
| Phones' lateness at p99 | 24 ms | 87 ms |

Most late cells were in a district whose hosts withheld up to two thirds of their CPU.
