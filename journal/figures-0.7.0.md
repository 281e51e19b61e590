# The figures of 0.7.0

These are real processes on a virtual machine with 32 AMD EPYC cores. Up to three runs shared it. Every run was also judged by an audit that shares no code with the checker.
There were too few runs: most goals ask for three. [The CPU for a token](calm-servers.md#on-real-processes) and [the full storm day](storm-on-many-machines.md) have their own pages.

## The last runs

These are single runs of 41751286, on a quiet host. All kept every promise by the audit too, but for `hub`, which only the checker judged. Phones ran 2 to 4 ms late at p99, and 18 ms in `hub`.

| Scenario | On time; goal | Whole; goal | Tokens/s; goal | Prefills of a prompt | Longest calm wait; any |
| --- | --- | --- | --- | --- | --- |
| `line` | 96.6%; **97%** | 99.9%; 98% | 4,399 | 1.03 | 0.74; 1.08 s |
| `line-overloaded` | 58.8%; **60%** | 89.6%; **95%** | 5,654; **5,900** | 1.04 | 0.45 s |
| `line-overloaded-lost` | 52.7%; 45% | 84.5%; **92%** | 5,346; **5,500** | 1.07 | 1.33; 1.76 s |
| `hub-lost` | 75.5% | 87.3% | 49,852; **50,000** | 3.37 | 1.53; 4.25 s |
| `rush-hour`; `faults`; `hub` | | | 6,230; 6,087; 68,569 | | |

0.6.0 ran beside `rush-hour` and just after `hub`, and gave 6,230 and 69,667. The CPU for a token was 53.4 µs against its 53.5, and 75.0 against its 74.3. Twelve idle servers took 2.9% of a core each, against its 6.8%.

The next were made an hour earlier. They still had [the rule that let replies run after a loss](room-for-one-loss.md#holding-replies-back-after-a-loss). The checker passed them, and I failed to keep the audit's verdicts.

| Scenario | On time; goal | Whole; goal | Tokens/s; goal | Prefills of a prompt | Longest calm wait; any |
| --- | --- | --- | --- | --- | --- |
| `push-alert` | 88.5%; **90%** | 100%; 98% | 12,389 | 1.74 | 0.88 s |
| `push-alert-lost` | 37.1%; **40%** | 98.5%; 92% | 12,255; 11,500 | 2.52 | 1.55; 3.93 s |
| `twin-hubs` | 98.7%; **99%** | 98.8%; 98% | 21,819; **23,500** | 1.81 | 1.46; 2.02 s |
| `district-lost` | 100%; 97% | 98.3%; 98% | 5,137 | 1.41 | 0.85; 1.17 s |
| `storm.py 5`, seed 7001 | 100%; 99% | 100%; 98% | 23,605 | 1.01 | 0.75 s |

Two runs of `push-alert` that shared a machine had 85% on time.

## With running ahead

These are of 341542f7. Those with a star are of 4b176534, which priced roomy helpers differently. All kept every promise, and phones ran 1 to 15 ms late at p99. Goals in bold were missed in some run.

| Scenario | On time; goal | Whole; goal | Tokens/s; goal | Prefills of a prompt | Longest calm wait; resume |
| --- | --- | --- | --- | --- | --- |
| `line` | 97.9%*, 96.6%; **97%** | 99.9%*, 100%; 98% | 4,395*, 4,403 | 1.05 | 0.84; 0.97 s |
| `line-overloaded`* | 56.8%; **60%** | 89.6%; **95%** | 5,665; **5,900** | 1.17 | 0.62 s |
| `line-overloaded-lost` | 51.4%; 45% | 84.1%; **92%** | 5,312; **5,500** | 1.17 | 1.34; 1.64 s |
| `push-alert` | 90.5%; 90% | 100%; 98% | 12,391 | 1.78 | 0.88 s |
| `push-alert-lost` | 34.7%; **40%** | 99.0%; 92% | 12,284; 11,500 | 2.51 | 1.51; 3.02 s |
| `twin-hubs`* | 98.4%; **99%** | 98.7%; 98% | 21,500; **23,500** | 1.79 | 1.32; 1.88 s |
| `district-lost`, and with seed 66 | 100%, 99.9%; 97% | 98.0%, 98.7%; 98% | 5,128, 4,971 | 1.41 | 0.89; 1.23 s |
| `hub-lost` | 74.2% | | 48,432; **50,000** | 3.37 | 1.72; 4.09 s |
| `storm.py 5`, seeds 5501 and 5502 | 100%; 99% | 100%; 98% | 23,535, 23,774 | 1.01 | 0.86 s |
| `rush-hour`; `faults`; `hub`* | | | 6,209; 6,051; 69,327 | | 1.03; 2.03 s |

Three more runs of `district-lost`, side by side, had 98.2%, 98.5% and 98.6% whole. A third seed of the storm, 5504, had every rider on time and prefilled 1.01 times.
`hub` was judged by the checker alone. `uneven-line` gave 10,015 before its faults.

**How far above the storm's load 99% holds.** With 1.07 times the asks, 99.5% were on time (seed 5503). With 1.15 times, 94.9% were (seed 5302*), and 80% in the last 20 s. So the limit is a little over 1.07, where the model's is 1.15.

**`metro.py 40` with a tenth of the riders** kept every promise with seeds 5401 to 5403, at 744ae2f2. All riders were on time, the longest calm waits were 0.98, 1.11 and 0.98 s, and no resume took over 2.1 s. Two of those hosts were busy, and phones ran up to 33 ms late.

**Why the overloaded lines miss.** With no wait between batches and no cost of CPU, the simulator gives `line-overloaded` 60.7% on time, 91.5% whole and 5,772 tokens/s, and its lost twin 86.0% whole and 5,432. So the goals for those two figures are beyond this design even then.
An ask costs a verifier 23 ms of prefill, 11 ms of checks, and 14 to 18 ms of batches' fixed cost, since the room for a loss leaves a batch 77 to 100 sessions. Copies add a tenth to the prefill. A rider leaves after 60 s, and the backlog lasts longer than that.

**Why `hub-lost` misses.** It makes about 57,000 tokens/s until the crash, and 22,000 for the 20 s after it. The surviving hub's workers are then at 70% to 90% of a core, and for over half of the time its inherited cells give only due turns, so that copies can catch up. The three weak verifiers spend three quarters of their time on those copies.
[Letting them run freely broke the 5 s after a second loss.](room-for-one-loss.md#holding-replies-back-after-a-loss) No cell was dark in these three runs: 45,260 and 39,489 came from earlier commits of that day, the second on a busy host.

## Before running ahead

These are of 9383835a, or of its sources a few commits earlier where marked with a star. They kept every promise, and phones ran 2 to 27 ms late at p99. Goals in bold were missed.

| Scenario | On time; goal | Whole; goal | Tokens/s; goal | Prefills of a prompt | Longest calm wait; resume |
| --- | --- | --- | --- | --- | --- |
| `line` | 91.7%*, 91.6%; **97%** | 99.9%; 98% | 4,401*, 4,392 | 1.06 | 0.81; 1.02 s |
| `line-overloaded`* | 52.9%; **60%** | 87.6%; **95%** | 5,535; **5,900** | 1.21 | 0.53 s |
| `line-overloaded-lost` | 47.9%; 45% | 82.1%; **92%** | 5,198; **5,500** | 1.23 | 1.30; 1.51 s |
| `push-alert` | 85.5%*, 88.7%; **90%** | 100%; 98% | 12,393*, 12,392 | 1.72*, 1.76 | 0.93 s |
| `push-alert-lost` | 35.1%; **40%** | 96.6%; 92% | 12,068; 11,500 | 2.89 | 1.71; 3.10 s |
| `twin-hubs` | 97.8%; **99%** | 98.3%; 98% | 20,617; **23,500** | 1.88 | 1.50; 2.09 s |
| `district-lost` | 99.9%; 97% | 96.9%; **98%** | 5,055 | 1.40 | 0.89; 1.22 s |
| `storm.py 5`, seeds 4802 and 4803 | 100%; 99% | 100%; 98% | 23,612, 23,649 | 1.01 | 1.01 s |
| `faults`* | | | 6,000 | | 1.02; 2.99 s |

Seed 4713 of the storm also had every rider on time, just before c32d1410.

`push-alert` prefilled each prompt 1.2 times before [a hub's workers divided their heirs' time](bugs/late-waits-after-a-hubs-crash.md#the-workers-each-spent-the-whole-forecast). The further copies are what keeps `push-alert-lost` within its 5 s.

### `hub-lost`

At 8bbed455 it gave 46,522 tokens/s, for goals of 50,000 and 55,000. It had 73.5% on time and resumed within 3.6 s, but seven cells were dark for over 15 s. [The trickle](room-for-one-loss.md#a-trickle-while-the-room-is-won-back) came of that.
At db4a547b it gave 46,510, with 74.2% on time and resumes within 3.7 s, and **one cell was still dark.** That was one of the surviving hub's own, and its cause was not traced.
Two other runs were lost, since I had allowed too little time for their audit.

## On busy hosts

Each of these waited for its host's CPUs. They are left out above, but they show what the product does then.

| Scenario | Waited, in core-seconds | Phones late at p99 | On time | What broke |
| --- | --- | --- | --- | --- |
| `storm.py 5`, seed 4801 | 2,406 | 5.5 s | None | 12,212 waits over 2 s, of up to 48 s, and 45 dark cells |
| `hub-lost` | 2,093 | 0.28 s | 10% | 4,098 waits over 2 s, 1,528 resumes over 5 s, and 8 dark cells |
| `push-alert-lost` | 436 | 0.17 s | 25% | 145 waits over 2 s, of up to 2.4 s |
| `push-alert`, at 8bbed455 | 151 | 0.31 s | 68% | 73 waits over 2 s, of up to 2.8 s |
| The three lines side by side | 599 | 0.03 to 0.09 s | 91%, 54% and 48% | Nothing |
| The same on another host | 195 | 0.2 to 0.7 s | 53%, 27% and 26% | 4 and 66 waits over 2 s in the overloaded two, of up to 2.5 s |
| `hub-lost` on that host | 62 | 0.08 s | 60% | 43 waits over 2 s, of up to 2.5 s |
| The first 45 s of `twin-hubs`, two at a time | 109 to 320 | 0.11 to 0.25 s | 29% to 58% | 5 to 575 waits over 2 s, of up to 4.5 s |

No token was lost or wrong in any of them. On the host of `hub-lost`'s 43 waits, `rush-hour` gave 5,416 beside 0.6.0's 5,666, and `hub` gave 42,834 before 0.6.0's 50,961, which waited less for the host. So 0.7.0 may bear a slow machine worse.

## Seeds of `chaos`

291 fresh seeds from 310000000 passed at cab79d07. Of 1,000 from 311000000 at 80c575f0, [7 failed](bugs/seeds-that-still-fail.md). In one, a reply expired 0.6 s early. In another, a record listed a server that lacked shown tokens. No other lost, changed or leaked text. The first is fixed, and the second was a false alarm.

Of 245 from 320000000 at 744ae2f2, one stood still for 10 s. Of 1,000 from 321000000 at 04ad1a8d, 8 failed: five were late, and three broke rules of the bench. None of those 1,245 lost, changed or leaked text.

Of 1,000 from 330000000 at 41751286, [4 failed](bugs/seeds-that-still-fail.md#the-sweep-at-41751286). Three were late. In the fourth an engine that wavers had its earlier text win after a restore, under wrong dates, as in 0.6.0.
