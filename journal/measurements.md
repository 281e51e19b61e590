# Every run behind the published figures

Each batch had a fresh 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. *Host* is the seconds that its
cores waited for the host's, over the runs that were timed together. No run is left out. All are from `benchmarks/goodput.py`.
*Part* is of the ceiling for plain chains, *5%* is the slowest phones' tokens/s, *wait* is the longest outside faults, and *first* is the 99th
percentile of first tokens. CPU is µs a token, for the primary, its front and its writer.

## Against the targets

| | Needed | Measured | |
| --- | --- | --- | --- |
| `assistant` | 0.87 | 0.914 | Met, but for one refusal after a fault |
| `assistant-fleet` | 0.85 | 0.861 to 0.863 | Met. One run before 4b092c5 broke the 2 s. |
| `ranked` | 1.15 | 1.150 to 1.166 | Met, with nothing to spare on one seed |
| `ranked-token-cost` | 1.00 | 1.001 to 1.004 | Met narrowly |
| `ranked-match-day` | 2.00 | 1.935 to 1.979 | Missed. [Another machine](trees.md#on-real-processes) gave 1.996 and 2.045. |
| `match-day` | 1.80 | 1.791 to 1.821 | Met in two runs of three |
| `weak-signal` | 0.90 | 0.870 to 0.875 | [Missed](mixed-regime.md) |
| `fast-verifier` | 0.85 | 0.825 to 0.837 | Missed |
| CPU of the busiest process on `rush-hour`, over 860d88a's | 0.5 | 0.51, by medians | Missed narrowly |
| CPU of the three together | 1.0 | 0.88 | Met. It is 1.5 on `weak-signal` and 1.3 on `heavy-drafts`. |

## Plain drafts: 64990fe alternating with 860d88a

Runs of 40 s, in order. The first four scenarios ran at once on eight cores each. Host: 0.3, 0.3 and 101 for 860d88a, and 2.4, 51 and 0.8 for
64990fe. The last two ran alone, and only at 64990fe, for lack of time.

| | Tokens/s | Part | 5%, worst | Wait, worst | First, worst | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-hour` | 6,285, 6,259, 6,296 | 0.929, 0.925, 0.931 | 2.2 | 1.34 | 0.79 | 30.4+18.9+2.9, 31.0+19.8+2.9, 28.9+18.2+2.7 |
| at 860d88a | 6,290, 6,310, 6,261 | 0.930, 0.933, 0.926 | 2.4 | 1.30 | 0.78 | 59.2, 55.9, 73.2 |
| `token-cost` | 4,063, 4,056, 4,066 | 0.933, 0.931, 0.933 | 2.0 | 1.35 | 0.84 | 36.6+26.7+3.4, 38.2+28.1+3.3, 35.4+26.5+3.0 |
| at 860d88a | 4,060, 4,066, 4,056 | 0.932, 0.933, 0.931 | 2.0 | 1.33 | 0.83 | 68.0, 64.0, 84.1 |
| `heavy-drafts` | 2,694, 2,691, 2,699 | 0.935, 0.934, 0.936 | 1.9 | 1.33 | 1.32 | 98.1+42.3+6.4, 97.6+42.4+6.6, 90.6+39.0+6.1 |
| at 860d88a | 2,648, 2,652, 2,649 | 0.919, 0.920, 0.919 | 1.8 | 1.32 | 1.32 | 109.4, 102.8, 140.6 |
| `weak-signal` | 2,953, 2,942, 2,957 | 0.874, 0.870, 0.875 | 1.9 | 1.31 | 1.45 | 83.6+37.3+5.8, 87.4+39.2+6.0, 79.4+35.9+5.5 |
| at 860d88a | 2,782, 2,781, 2,779 | 0.823, 0.823, 0.822 | 1.9 | 1.34 | 1.38 | 84.5, 82.1, 110.3 |
| `match-day` | 14,157, 14,069, 14,304 | 1.802, 1.791, 1.821 | 6.8 | 0.91 | 0.59 | 34.0+20.6+4.6, 34.3+21.5+4.7, 30.1+18.7+4.3 |
| `fast-verifier` | 21,864, 21,556, 21,805 | 0.837, 0.825, 0.834 | 11.6 | 0.82 | 0.84 | 29.4+14.2+3.3, 38.2+16.7+4.5, 33.7+15.4+3.7 |

## Ranked drafts, at 64990fe

Runs of 40 s, with the packaged seed, then 211 and 212. Host: 4.6, 36 and 9.4. Each ran alone, but `ranked-token-cost` ran beside `standby-faults`.

| | Tokens/s | Part | 5%, worst | Wait, worst | First, worst |
| --- | --- | --- | --- | --- | --- |
| `ranked` | 7,884, 7,646, 7,733 | 1.166, 1.150, 1.155 | 3.2 | 1.37 | 1.02 |
| `ranked-token-cost` | 4,372, 4,351, 4,315 | 1.004, 1.001, 1.001 | 2.0 | 1.34 | 1.18 |
| `ranked-match-day` | 15,423, 14,900, 15,308 | 1.964, 1.935, 1.979 | 5.9 | 1.01 | 0.90 |

## Rivals

One run of 40 s each, at 4583c3c. The first three are at cb393eb. Those from `ranked` down ran alone (host 30), and the others three at once
(host under 3). *6x16* is six steps and 16 tokens, and *filled* is `--fill-slots`. The settings come from [earlier tuning](rivals.md), which
did not cover `weak-signal`, `match-day`, or filling on `fast-verifier`. There a setting that I did not try may do better.

| | Policy | Tokens/s | Part | 5% | Wait |
| --- | --- | --- | --- | --- | --- |
| `rush-hour` | `fifo` 6 | 6,103 | 0.902 | 2.9 | 1.22 |
| | `fifo` 6, filled | 6,117 | 0.904 | 2.9 | 1.23 |
| | `cohorts` | 5,191 | 0.768 | 3.5 | 1.21 |
| | `loose` | 2,990 | 0.442 | 2.9 | 0.54 |
| `token-cost` | `fifo` 2, filled | 3,507 | 0.805 | 3.5 | 37.73 |
| `heavy-drafts` | `cohorts` | 2,469 | 0.856 | 1.9 | 1.33 |
| `weak-signal` | `cohorts` | 2,504 | 0.741 | 1.9 | 1.37 |
| | `fifo` 1, filled | 2,359 | 0.698 | 0.4 | 38.28 |
| | `fifo` 2, filled | 2,363 | 0.699 | 0.4 | 37.94 |
| | `fifo` 3, filled. **A promise broke**, and I did not keep the report that says which. | 2,321 | 0.687 | 0.5 | 35.48 |
| `ranked-token-cost` | `fifo` 12x3, filled | 3,629 | 0.833 | 1.6 | 2.46 |
| | `tetris` 8x16 | 4,055 | 0.931 | 1.9 | 1.75 |
| `ranked` | `fifo` 6x16, filled | 7,184 | 1.062 | 3.8 | 1.33 |
| | `tetris` 6x16, filled | 7,294 | 1.079 | 3.8 | 1.30 |
| `ranked-match-day` | `fifo` 3x9, filled | 14,616 | 1.861 | 4.9 | 36.13 |
| | `tetris` 3x9, filled | 14,309 | 1.822 | 4.9 | 36.40 |
| `fast-verifier` | `fifo` 1, filled | 17,092 | 0.654 | 7.1 | 39.21 |
| `match-day` | `fifo` 2, filled | 13,262 | 1.688 | 4.8 | 36.87 |
| | `fifo` 3, filled | 13,384 | 1.704 | 4.7 | 35.96 |

I did not find out why filling leaves a phone waiting for nearly the whole run.

## Faults, at full length

`assistant-fleet` ran alone, and the others two or three at once. Refusals are those before the first fault, and in all.

| | Commit | Host | Tokens/s | Part | Wait | First | Refusals | Slowest resume, by fault |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `assistant` | cb393eb | 4.3 | 3,739 | 0.914 | 1.36 | 0.96 | 0, 0 | 0.75, 1.48 |
| | f358b0f | 3.4 | 3,739 | 0.914 | 1.34 | 0.88 | 0, 1 | 0.70, 1.50 |
| `assistant-fleet` | cb393eb | 138 | 27,482 | 0.862 | 1.95 | 1.09 | 0, 3 | 1.88, 2.57 |
| | f358b0f | 9.8 | 27,522 | 0.863 | **2.12: broken** | 1.14 | 0, 8 | 2.04, 2.66 |
| | 4b092c5 | 213 | 27,444 | 0.861 | 1.58 | 1.06 | 0, 8 | 2.06, 2.89 |
| `faults` | cb393eb | 4.3 | 6,948 | 0.905 | 1.60 | 1.38 | 0, 0 | 0.56, 1.28, 1.39, 1.27, 1.43, 0.63, 0.96, 0.66, 2.39 |
| | f358b0f | 3.4 | 6,924 | 0.902 | 1.61 | 1.35 | 0, 0 | 0.64, 1.21, 1.37, 1.27, 1.42, 0.61, 0.87, 0.63, 2.92 |
| `standby-faults` | 64990fe | 9.4 | 6,972 | 0.908 | 1.63 | 0.69 | 0, 0 | 0.83 to 1.33 |
| `big-store` | f358b0f | 3.4 | 1,960 | 0.250 | 1.27 | 16.92 | 0, 0 | 2.83 |
| `scarce-uplink` | f358b0f | 3.4 | 4,180 | 0.609 | 1.29 | 23.65 | 2,617, 5,742 | 3.33 |
| `far-stations` | f358b0f | 3.4 | 5,233 | 0.717 | 1.32 | 1.34 | 0, 0 | 1.31 |

The broken wait was reproduced with slowed servers. It came from the return home, and 4b092c5 mends it. A first try of `standby-faults` did not
start, for lack of etcd.

## The real model

From `benchmarks/model_goodput.py`. The table published before had 33, 156 and 256 tokens/s, so 64 phones now get 8% less, by one run of each.

| Phones | Commit | Tokens/s | Median first token | Wait | Resume after the kill, and the pause |
| --- | --- | --- | --- | --- | --- |
| 1 | 4583c3c | 35.7 | 0.07 | 0.35 | |
| 8 | 4583c3c | 156.2 | 0.15 | 0.18 | |
| 64 | 4583c3c | No result: I stopped it after 150 s | | | |
| 64 | f358b0f | 235.9 | 0.49 | 1.66 | 0.49, 1.04 |
| 64, on a newer EPYC under other load | 64990fe | 694.9 | 0.25 | 0.70 | 0.55, 1.06 |

The run at f358b0f took 141 s, and its cell went home about 50 s after the kill. So the limit of 150 s was probably too short, but that run kept no logs.

## The tables that these replaced

A range was of three runs on eight cores of a quiet EPYC. A single figure was from one run on a Xeon under other load.

```sh
draftcell compare rush-hour flow cohorts fifo:6 loose lockstep    # in the other three, fifo's best lengths are 2, 0 and 1
```

| tokens/s | `rush-hour` | `token-cost` | `heavy-drafts` | `fast-verifier` |
| --- | --- | --- | --- | --- |
| Ceiling | 6,763 | 4,356 | 2,882 | 26,134 |
| **`flow`** | **6,297 to 6,303** | **4,067 to 4,068** | **2,654 to 2,658** | **20,988 to 21,125** |
| `flow`, as part of the ceiling | 93.1% to 93.2% | 93.4% | 92.1% to 92.2% | 80.3% to 80.8% |
| `flow --equal-shares` | | | 2,554 to 2,556 | |
| `fifo` at its best length | 6,032 to 6,033 | 3,500 | 2,129 | 10,915 |
| `cohorts` | 5,039 to 5,139 | 3,474 | 2,486 | 11,758 |
| `loose`, and as part of the best such rounds | 2,972 (93%) | 2,405 (93%) | 1,932 (109%) | |
| `lockstep`, likewise | 1,819 (96%) | 1,748 (95%) | 720 (96%) | |
| The baseline, commit 4e843a0, under `loose` | 2,944 to 2,955 | 2,358 to 2,373 | 1,941 to 1,942 | 11,087 to 11,098 |
| `flow`, worst run: slowest 5% of phones, tokens/s | 2.3 | 2.0 | 1.9 | 11.0 |
| `flow`, worst run: longest wait | 1.30 s | 1.33 s | 1.32 s | 0.83 s |
| `flow`, worst run: 99% of first tokens within | 0.75 s | 0.83 s | 1.32 s | 0.93 s |

The table is from 860d88a. In shorter runs beside it, today's `flow` gave 1.4% less on `rush-hour` and 3% less on `fast-verifier`
([why](primary-cpu.md#on-a-quiet-machine)).

Nobody was refused. With `--seed 11`, `flow` reached 92.8% on `rush-hour` and 92.0% on `heavy-drafts`. On three cores, `heavy-drafts`
kept its goodput, but had waits of up to 1.50 s as the last phones joined. `loose` does best there with no drafts.

`fast-verifier` fills the primary's core under every policy, so it follows the machine. On the busy Xeon, where the rivals' figures are from,
`flow` gave 17,369 to 20,336, or 66% to 78%. The primary used 121 MB at most. In the simulator, where computing takes no time, `flow` reaches
84%, `fifo` about 71% and `cohorts` about 65%.

On `match-day`, in two or three runs of 25 to 35 s, `lend = false` gave 7,143 to 7,163 tokens/s, and lending gave 13,747 to 13,969.

## Deadlines, the pool and guesses: 837f352 against 7c6e92c

Real processes ran on a 32-core AMD EPYC virtual machine that ran nothing else, seven scenarios at a time, at full length. The two commits took turns. The three entries in
a cell are the packaged seed, 9002 and 9003. In the last minute of 837f352's third run the host withheld its cores, for 386 CPU seconds against 8 to 50 in the other runs.
Entries that ran in that minute have a star. Five of those broke a promise, and they are left in. They were not run again, so the host is the likely cause and not a proven one.

| Tokens/s | 7c6e92c | 837f352 | Longest wait outside faults, before | And now |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,290; 6,268; 6,252 | 6,256; 6,221; 6,211 | 1.34; 1.30; 1.31 | 0.83; 0.83; 0.82 |
| With `--floor 2` | 6,300; 6,262; 6,253 | 6,289; 6,258; 6,242 | 1.33; 1.30; 1.30 | 0.83; 0.83; 0.82 |
| `ranked` | 7,814; 7,748; 7,736 | 7,722; 7,678; 7,680 | 1.36; 1.37; 1.35 | 0.91; 0.87; 0.89 |
| With `--floor 2` | 7,816; 7,772; 7,735 | 7,775; 7,742; 7,699 | 1.33; 1.30; 1.38 | 0.89; 0.84; 0.86 |
| `token-cost` | 4,062; 4,073; 4,040 | 4,040; 4,045; 4,010 | 1.34; 1.31; 1.33 | 0.85; 0.83; 0.83 |
| `heavy-drafts` | 2,686; 2,696; 2,674 | 2,663; 2,662; 2,348* | 1.36; 1.35; 1.33 | 1.32; 1.33; 3.05* |
| `fast-verifier` | 20,809; 20,866; 20,930 | 19,823; 18,984; 13,356* | 0.92; 0.87; 0.86 | 0.87; 0.91; 1.46* |
| `assistant` | 3,596; 3,637; 3,587 | 3,516; 3,529; 3,330* | 1.39; 1.34; 1.38 | 1.29; 1.38; 2.90* |
| `faults` | 6,011; 5,940; 5,928 | 5,826; 5,714; 5,623* | 1.57; 1.58; 1.58 | 1.09; 1.14; 1.13* |
| `train-arrives` | 1,615; 1,613; 1,662 | 1,876; 1,795; 1,826* | 2.45; 2.40; 2.41 | 1.34; 1.34; 1.38* |
| `crowd-asks` | 410; 419; 370 | 925; 1,086; 919* | 3.67; 3.75; 2.67 | 1.31; 1.32; 1.48* |
| `slow-verifier` | 135; 134; 138 | 145; 134; 145 | 2.68; 2.84; 2.53 | 1.32; 1.44; 1.29 |
| `full-heirs` | 8,136; 8,111; 8,202 | 7,067; 6,919; 5,505* | 2.54; 2.58; 2.55 | 1.63; 1.63; 5.20* |
| `helper-lost` | 4,428; 4,388; 4,112 | 3,960; 3,926; 2,957* | 4.96; 4.58; 2.48 | 1.38; 1.61; 2.22* |
| `train-moves` | 3,483; 3,367; 3,399 | 3,781; 3,834; 2,694* | 1.56; 1.55; 1.61 | 0.98; 1.04; 3.42* |

7c6e92c broke a promise in every run of the last six. 837f352 made no handover in `train-arrives`, `crowd-asks` or `slow-verifier`.

| | 7c6e92c | 837f352 |
| --- | --- | --- |
| `rush-hour`: the slowest 5%, tokens/s | 2.2; 2.4; 2.4 | 4.8; 4.8; 4.7 |
| `assistant`: slowest resume, s | 1.61; 1.37; 1.44 | 1.19; 1.15; 2.96* |
| `faults`, for one server's fault: slowest resume | 1.48; 1.40; 1.41 | 1.05; 1.00; 1.01 |
| And the longest wait from token to token | 2.39; 2.34; 2.37 | 1.46; 1.46; 1.48 |
| `slow-verifier`: mean seats | | 130; 129; 108 |
| `full-heirs`: mean seats | | 3,195; 3,195; 2,895* |
| `assistant`: first token at the 99th percentile, s | 0.96; 1.05; 1.28 | 1.25; 1.24; 2.34* |

| Recorded text at 837f352, tokens/s | Phones alone | With the corpus | Ratio | Slowest 5% |
| --- | --- | --- | --- | --- |
| The cell of `ranked` | 7,475; 7,429; 7,397 | 10,367; 10,253; 10,223 | 1.39; 1.38; 1.38 | 8.5; 8.1; 7.9 |
| The cell of `ranked-token-cost` | 3,759; 3,749; 3,774 | 4,295; 4,299; 4,287 | 1.14; 1.15; 1.14 | 4.5; 4.6; 4.5 |

With the corpus, the first cell's primary used 34 to 36 CPU seconds in 60 s.

What got worse:

- **`fast-verifier` lost 5% and 9%,** and its slowest 5% fell from 10 to 6.5 tokens/s. The primary used 35 CPU seconds against 32. Earlier, with a machine for each commit and older
  code, both gave 21,750. So the likely cause is the primary's CPU where batches are shortest, but it was not profiled.
- **`faults` lost 3 to 5%.** That was not traced.
- **`assistant` still waits 1.3 to 1.4 s outside faults,** where the simulator gives 1.0 s. A single earlier run had its longest wait at the return home.
- **`full-heirs` has 14% less goodput,** since a lost server is now allowed for, and overflowing turns carry no drafts. I did not measure those two apart.

`network` then had the machine to itself, on the same three seeds. Every promise held in all six runs.

| | 7c6e92c | 837f352 |
| --- | --- | --- |
| Tokens/s, over the whole run | 19,003; 18,879; 19,131 | 21,335; 21,318; 21,437 |
| Of the ceilings, before a fault | 0.866; 0.865; 0.869 | 0.924; 0.921; 0.924 |
| Slowest resume for one server, s | 2.69; 2.57; 2.63 | 1.87; 1.89; 1.77 |
| For two neighbours | 4.09; 4.09; 4.21 | 2.94; 2.76; 2.97 |
| Refusals | 8; 54; 25 | 0; 0; 0 |

## ea45eeb against 7c6e92c

First, a short comparison with ecf1096, on seeds 9101 to 9103, with `benchmarks/goodput.py --seconds 45` and the three scenarios at once.

| | 7c6e92c | ecf1096 |
| --- | --- | --- |
| `fast-verifier`, tokens/s | 21,671; 22,001; 21,561 | 21,538; 21,803; 21,464 |
| `ranked-match-day`: the packed cell, of its ceiling | 1.977; 1.981; 1.968 | 1.961; 1.959; 1.960 |
| `match-day`: the same | 1.797; 1.796; 1.790 | 1.774; 1.774; 1.779 |

Then `draftcell bench` ran the single cells at full length, on the scenario's own seed and on 9202 and 9203, the two commits in turn. Six ran at once on a 32-core AMD EPYC virtual machine, each pinned to
four cores, or to eight for `fast-verifier`, the fleets and recorded text. In each round of 204 s the machine's cores waited for its host's for 200; 92; 30 s in all at 7c6e92c, and 194; 64; 77 s at ea45eeb.
No run was repeated. A star marks a run of ea45eeb that broke a promise.

| Scenario | Tokens/s at 7c6e92c | At ea45eeb | Longest wait outside faults at 7c6e92c, s | At ea45eeb |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,271; 6,407; 6,339 | 6,253; 6,370; 6,290 | 1.40; 1.32; 1.32 | 0.81; 0.83; 0.84 |
| `ranked` | 7,517; 7,636; 7,681 | 6,988; 7,606; 7,506 | 1.47; 1.37; 1.37 | 0.92; 0.93; 0.92 |
| `token-cost` | 4,066; 4,102; 4,051 | 4,044; 4,080; 4,025 | 1.32; 1.31; 1.31 | 0.84; 0.84; 0.83 |
| `heavy-drafts` | 2,691; 2,689; 2,686 | 2,666; 2,670; 2,662 | 1.34; 1.31; 1.31 | 1.31; 1.30; 1.31 |
| `fast-verifier` | 20,859; 21,214; 21,515 | 21,036; 20,868; 20,830 | 0.86; 0.84; 0.84 | 0.86; 0.82; 0.84 |
| `assistant` | 3,598; 3,610; 3,586 | 3,306; 3,345; 3,311 | 1.36; 1.36; 1.36 | 1.14; 1.18; 1.13 |
| `faults` | 5,887; 5,792; 5,771 | 5,971; 5,900; 5,778* | 1.60; 1.61; 1.62 | 1.14; 1.17; 1.10* |
| `train-arrives` | 1,542; 1,601; 1,587 | 1,769; 1,828; 1,804 | 2.44; 2.44; 2.44 | 1.42; 1.40; 1.38 |
| `crowd-asks` | 423; 347; 249 | 939; 1,006; 979 | 4.92; 3.79; 5.87 | 1.33; 1.32; 1.32 |
| `slow-verifier` | 134; 139; 132 | 143; 145; 145 | 2.58; 2.62; 2.99 | 1.35; 1.46; 1.26 |
| `full-heirs` | 8,065; 8,011; 7,998 | 6,872*; 6,980; 7,002 | 2.52; 2.46; 2.65 | 2.08*; 1.99; 1.93 |
| `helper-lost` | 4,467; 4,386; 4,454 | 4,097; 4,076*; 4,206 | 4.96; 4.62; 4.91 | 1.78; 2.16*; 1.81 |
| `train-moves` | 3,460; 3,494; 3,478 | 4,172; 4,058; 4,099 | 1.74; 1.71; 1.63 | 1.21; 1.26; 1.24 |
| `trip-help` | | 10,220; 10,252; 10,249 | | 0.88; 0.86; 0.86 |
| `trip-help-token-cost` | | 4,299; 4,272; 4,302 | | 0.87; 0.83; 0.85 |

7c6e92c broke a promise in every run from `train-arrives` to `train-moves`, with 16,664 to 17,209 long waits in `full-heirs`. ea45eeb made no handover in `train-arrives`, `crowd-asks` or `slow-verifier`.

| Scenario | First token at the 99th percentile at 7c6e92c, s | At ea45eeb | Refusals at 7c6e92c | At ea45eeb |
| --- | --- | --- | --- | --- |
| `rush-hour` | 0.74; 0.81; 0.76 | 0.64; 0.66; 0.60 | None | None |
| `ranked` | 1.13; 0.93; 0.96 | 1.94; 0.77; 0.81 | None | None |
| `token-cost` | 0.80; 0.77; 0.83 | 0.95; 0.92; 0.91 | None | None |
| `heavy-drafts` | 1.35; 1.35; 1.35 | 1.35; 1.35; 1.33 | None | None |
| `fast-verifier` | 1.53; 0.79; 0.76 | 2.05; 1.12; 0.92 | None | None |
| `assistant` | 0.97; 1.03; 1.05 | 1.17; 1.15; 1.18 | None | None |
| `faults` | 1.45; 1.45; 1.45 | 1.06; 1.03; 1.11 | None | None |
| `train-arrives` | 4.5; 4.0; 4.2 | 6.0; 5.5; 5.7 | None | 0; 1; 0 |
| `crowd-asks` | 9.1; 9.9; 9.7 | 7.6; 7.7; 7.7 | 13; 144; 56 | None |
| `slow-verifier` | 55; 29; 38 | 53; 46; 47 | 6,011; 6,099; 3,695 | 5,957; 5,975; 5,963 |
| `full-heirs` | 8.4; 8.6; 9.1 | 32; 30; 31 | 7,125; 7,430; 7,623 | 16,759; 16,417; 17,103 |
| `helper-lost` | 10.6; 9.0; 10.4 | 6.5; 6.3; 7.1 | 391; 379; 486 | 473; 392; 396 |
| `train-moves` | 3.8; 9.4; 3.7 | 4.4; 4.4; 4.3 | 810; 601; 732 | None |

| | 7c6e92c | ea45eeb |
| --- | --- | --- |
| `rush-hour`: the slowest 5%, tokens/s | 2.29; 2.29; 2.11 | 4.75; 4.78; 4.78 |
| `ranked`: the same | 3.44; 3.71; 3.64 | 4.69; 4.67; 4.49 |
| `fast-verifier`: the same | 10.9; 11.4; 11.8 | 11.3; 11.3; 11.3 |
| `trip-help`: the same | | 8.7; 8.3; 8.2 |
| `trip-help-token-cost`: the same | | 4.4; 4.4; 4.5 |
| `assistant`: tokens/s before a fault | 3,714; 3,733; 3,697 | 3,368; 3,395; 3,355 |
| `assistant`: slowest resume, s | 1.52; 1.48; 1.49 | 1.10; 1.11; 1.19 |
| `faults`, for one server's fault: slowest resume | 1.46; 1.49; 1.44 | 1.08; 1.10; 1.13 |
| And the longest wait from token to token | 2.46; 2.43; 2.45 | 1.69; 1.54; 1.58 |
| `faults`, when every phone is dropped: slowest resume | 1.34; 1.35; 1.30 | 1.77; 1.36; 1.27 |
| `faults`, after the power cut: slowest resume | 3.77; 3.79; 3.54 | 3.70; 3.49; 7.07* |
| `full-heirs`: slowest resume | 2.78; 2.68; 2.65 | 4.04; 3.73; 3.87 |
| `helper-lost`: slowest resume | 5.39; 5.38; 5.39 | 3.13; 3.23; 3.10 |
| `slow-verifier`: mean seats | | 130; 125; 129 |
| `full-heirs`: mean seats | | 3,180; 3,191; 3,176 |
| `helper-lost`: mean seats | | 1,171; 1,171; 1,170 |

What broke or got worse, none of it traced:

- **`faults` broke the promise to resume** for 142 sessions on seed 9203. The slowest resume after the power cut took 7.07 s, and the run had six handovers where the others had five.
- **`full-heirs` had 14 waits over 2 s** on its own seed, and **`helper-lost` 18** on 9202. Their other runs came within 0.25 s of the limit.
- **`assistant` lost 8%** on every seed, and 9% before its first fault. At 837f352 it had lost 2 to 3%.
- **`ranked` lost 7%** in the round in which the host was busiest, and 0.4% and 2.3% in the others.
- **`full-heirs` has 13% less goodput,** and twice the refusals.

`network` then had the machine to itself, on the same three seeds. Every promise held in all six runs.

| | 7c6e92c | ea45eeb |
| --- | --- | --- |
| Tokens/s, over the whole run | 18,910; 18,922; 18,920 | 21,436; 21,414; 21,293 |
| Before a fault | 20,899; 21,006; 20,861 | 22,383; 22,428; 22,183 |
| Of all 24 cells' ceilings, before a fault | 0.864; 0.866; 0.866 | 0.925; 0.925; 0.921 |
| Of the four largest cells' ceilings | 0.856; 0.854; 0.853 | 0.917; 0.914; 0.916 |
| Slowest resume for one server, s | 2.62; 2.74; 2.65 | 1.76; 1.74; 1.76 |
| For two neighbours | 4.22; 4.19; 4.17 | 2.70; 2.54; 2.75 |
| Longest wait outside faults, s | 1.63; 1.63; 1.63 | 1.47; 1.55; 1.60 |
| First token at the 99th percentile, s | 1.33; 1.33; 1.31 | 1.19; 1.19; 1.19 |
| Refusals | 7; 7; 12 | 0; 0; 0 |
| The cores' wait for the host, s in all | 23; 633; 772 | 25; 210; 360 |

## 3a480da against 7c6e92c

`assistant`'s loss was then traced to the primary's CPU, which 3a480da spares. These runs are as above and on the same seeds, but four at once, with six cores each for `assistant` and `faults` and ten for the others.
So the runs have more cores as well as the fix, and **I did not measure those two apart**: 7c6e92c's resume after the power cut got quicker too. The stars above are not cleared by these runs.
The cores waited for the host's for 776; 148; 13 s at 7c6e92c, and 103; 15; 96 s at 3a480da. The first of those probably explains 7c6e92c's low first figures for both match days.

| Scenario | Tokens/s at 7c6e92c | At 3a480da | Longest wait outside faults at 7c6e92c, s | At 3a480da |
| --- | --- | --- | --- | --- |
| `rush-hour` | 6,300; 6,444; 6,359 | 6,264; 6,408; 6,314 | 1.33; 1.32; 1.29 | 0.84; 0.83; 0.82 |
| `ranked` | 7,799; 7,958; 7,885 | 7,757; 7,894; 7,794 | 1.34; 1.31; 1.32 | 0.84; 0.83; 0.86 |
| `assistant` | 3,600; 3,624; 3,597 | 3,569; 3,580; 3,546 | 1.40; 1.35; 1.39 | 1.01; 1.00; 1.00 |
| `faults` | 5,914; 5,900; 5,874 | 6,146; 6,019; 5,969 | 1.62; 1.58; 1.60 | 1.12; 1.04; 1.12 |
| `full-heirs` | 8,016; 8,052; 8,076 | 6,927; 7,059; 6,995 | 2.54; 2.60; 2.64 | 1.89; 1.82; 1.79 |
| `helper-lost` | 4,434; 4,446; 4,488 | 4,151*; 4,133*; 4,136* | 5.13; 4.80; 4.82 | 2.15*; 2.05*; 2.09* |
| `match-day`: the packed cell | 10,386; 13,596; 13,786 | 13,628; 13,721; 13,450 | 0.93; 0.94; 0.92 | 0.85; 0.80; 0.84 |
| `ranked-match-day`: the same | 14,231; 15,246; 15,089 | 14,963; 14,710; 14,586 | 0.93; 0.94; 0.96 | 0.82; 0.84; 0.84 |

| Scenario | First token at the 99th percentile at 7c6e92c, s | At 3a480da | Refusals at 7c6e92c | At 3a480da |
| --- | --- | --- | --- | --- |
| `rush-hour` | 0.75; 0.81; 0.75 | 0.63; 0.66; 0.66 | None | None |
| `ranked` | 0.97; 1.01; 0.92 | 0.75; 0.75; 0.73 | None | None |
| `assistant` | 1.05; 1.18; 1.13 | 1.13; 1.12; 1.16 | 2; 0; 2 | None |
| `faults` | 1.48; 1.52; 1.43 | 1.08; 1.07; 1.09 | None | None |
| `full-heirs` | 8.4; 8.3; 8.9 | 30; 31; 30 | 7,294; 7,512; 7,943 | 16,115; 16,071; 16,007 |
| `helper-lost` | 11.0; 7.7; 11.1 | 6.7; 6.7; 6.8 | 384; 344; 454 | 454; 471; 422 |
| `match-day` | 35; 0.56; 0.58 | 6.5; 0.56; 0.77 | None | None |
| `ranked-match-day` | 6.8; 0.67; 0.79 | 0.59; 0.62; 0.65 | None | None |

| | 7c6e92c | 3a480da |
| --- | --- | --- |
| `match-day`: the packed cell, of its ceiling | 1.322; 1.735; 1.771 | 1.735; 1.751; 1.728 |
| `ranked-match-day`: the same | 1.812; 1.946; 1.938 | 1.905; 1.878; 1.874 |
| `rush-hour`: the slowest 5%, tokens/s | 2.22; 2.22; 2.11 | 4.75; 4.78; 4.78 |
| `ranked`: the same | 3.11; 3.64; 3.38 | 4.51; 4.60; 4.58 |
| `assistant`: tokens/s before a fault | 3,717; 3,740; 3,711 | 3,675; 3,689; 3,651 |
| `assistant`: slowest resume, s | 1.48; 1.43; 1.45 | 1.14; 1.11; 1.05 |
| `faults`, for one server's fault: slowest resume | 1.47; 1.45; 1.37 | 1.03; 1.02; 1.09 |
| And the longest wait from token to token | 2.43; 2.37; 2.30 | 1.50; 1.55; 1.48 |
| `faults`, after the power cut: slowest resume | 3.23; 2.27; 2.13 | 2.80; 2.46; 2.55 |
| `full-heirs`: slowest resume | 2.39; 2.53; 2.51 | 3.68; 3.83; 3.72 |
| `helper-lost`: slowest resume | 5.58; 5.41; 5.33 | 3.42; 3.08; 2.97 |
| `full-heirs`: mean seats | | 3,194; 3,195; 3,194 |
| `helper-lost`: mean seats | | 1,164; 1,171; 1,164 |

- **`helper-lost` broke the 2 s promise on every seed,** with 23, 1 and 6 long waits. Each report's first example is in cell 0 at 26.6 s. 7c6e92c had about 200, and late resumes too.
- **`ranked-match-day` lost 3%** on the two seeds on which the host was quiet for both commits.
- `assistant-fleet` was not run at either ea45eeb or 3a480da.

## What the fixes of 0.4.0 cost

`python benchmarks/goodput.py assistant helper-lost rush-hour fast-verifier --at-once 4`, on a 32-core AMD EPYC virtual machine that ran nothing else, with b130ed3 and 5bca012 in turn. Goodput is that before the
first fault, and CPU is the primary's main process's, in microseconds a token. The host withheld 66 CPU seconds in the first run of b130ed3, and 2 to 15 in the others. Later fixes are not in these runs.

| | Goodput at b130ed3 | At 5bca012 | Longest wait at b130ed3 | At 5bca012 | CPU at b130ed3 | At 5bca012 |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-hour` | 6,245, 6,276, 6,267 | 6,257, 6,257, 6,252 | 0.85, 0.81, 0.81 | 0.88, 0.84, 0.84 | 37, 32, 35 | 43, 41, 43 |
| `assistant` | 3,684, 3,693, 3,686 | 3,695, 3,693, 3,696 | 1.00, 0.96, 0.97 | 1.01, 0.97, 0.97 | 59, 55, 59 | 70, 65, 66 |
| `fast-verifier` | 21,169, 21,777, 21,604 | 21,088, 21,079, 20,964 | 0.85, 0.86, 0.80 | 0.84, 0.83, 0.86 | 39, 34, 37 | 45, 44, 45 |
| `helper-lost` | 2,662, 2,704, 2,665 | 2,602, 2,571, 2,685 | **2.16**, 1.93, **2.09** | 1.72, 1.54, **2.16** | 48, 43, 44 | 59, 60, 59 |

`assistant` resumed in 0.67 to 0.82 s after its crash at b130ed3, and in 0.73 to 0.83 s at 5bca012. After its second fault it took 1.05 to 1.15 s, and 1.08 to 1.20 s.

## The figures that 0.4.0 published for real processes

These are medians of three seeds of `draftcell bench SCENARIO`, several at a time on four to ten cores each of a 32-core AMD EPYC virtual machine. Rates are in tokens a second.
The rows marked * are medians of three runs of one seed on this release, and every other figure on this page was measured on 0.3.0. Run beside that release, `rush-hour` and `assistant` did not move, `fast-verifier` lost 3%, and `helper-lost` 8 to 10%.
On 16 cores each, `assistant-fleet` lost 12% and `network`'s packed cell a third, and [both releases were late there](bugs/large-fleets-on-few-cores.md).

| Scenario | Goodput | Median rider; slowest 5% | Longest wait outside failovers |
| --- | --- | --- | --- |
| `rush-hour`* | 6,250 | not recorded; 4.8 | 0.84 s |
| `ranked` | 7,794 | 12.1; 4.6 | 0.84 s |
| `token-cost` | 4,044 | 2.7; 2.2 | 0.84 s |
| `assistant`* | 3,689 | not recorded; 2.1 | 0.98 s |
| `heavy-drafts` | 2,666 | 3.6; 3.5 | 1.31 s |
| `fast-verifier`* | 20,897 | not recorded; 11.0 | 0.85 s |

After one server's fault, the slowest phone resumed in 1.0 s in `faults`, and 1.1 s in `assistant`. `helper-lost`\* kept every promise in three runs, with waits of up to 1.97 s.
On fewer cores, and before a last fix to the primary's CPU, `faults` once took 7.1 s to resume after a power cut.
`token-cost`, `heavy-drafts` and `network` also ran before that fix. [The journal](measurements.md) has every run.

The fleets' figures are medians of three seeds too, with goodput from before any fault. `assistant-fleet` ran once, on an earlier commit.

| Scenario | Tokens/s | Of the ceiling | Slowest resume |
| --- | --- | --- | --- |
| `match-day`: 900 phones, and three neighbours lending | 13,628 | 1.74 | |
| `ranked-match-day`: the same, with ranked guesses | 14,710 | 1.88 | |
| `assistant-fleet`: eight stations, with caches and no spare server | 27,574 | 0.87 | 2.2 s after a crash; 2.6 s after a pause |
| `network`: 24 small stations, with caches | 22,383 | 0.92 | 1.8 s for one server; 2.7 s for two neighbours |

In `draftcell scale 40 400`, which is simulated with two phones a cell, each server sent 295 messages a second and had at most 65 links to others, at both sizes. Losing a tenth of the servers cost 0.27 and 0.32 s.

## The figures that 0.4.0 published for forty servers

**This release has not been run on 40 separate machines.** Release 0.2.0 kept every promise there in `fleet-faults`, with 116,000 tokens/s and a slowest resume of 4.3 s.
These figures are from the simulator, with all 23,750 phones and one short run for each fault. Every promise held. Its real resumes were up to 1.1 s slower than its simulated ones.

| Simulated | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Tokens/s before any fault | 135,000 | 147,100 |
| Slowest resume: one server; two neighbours; four servers | 1.7; 3.9; 2.8 s | 1.1; 3.2; 1.9 s |
| Five restart at once: goodput in the worst 5 s | 48% | 87% |

The 3.2 s is for riders who moved just then; the others took 1.6 s. [The journal](forty-servers.md) has every attempt.

## What riders got on simulated `assistant` in 0.3.0

| `assistant`: 800 phones, long prompts, two failovers | Goodput | Median rider | Slowest 5% | Under 5 | Slower |
| --- | --- | --- | --- | --- | --- |
| `flow` | 3,637 | 2.4 | 2.1 | 81% | 67% |
| `flow --floor 3` | 3,462 | 3.1 | 3.0 | 87% | 9% |
| `verifier-only` | 2,354 | 2.9 | 2.8 | 100% | |

That verifier pays for each token that it checks, so it is overloaded whatever the policy. `flow` gains by favouring the phones that draft well, and holds the rest near
[the rate floor](../docs/scheduling.md#how-flow-decides).

## The server's guesses on recorded text, in 0.3.0

On real processes, they raised the median goodput of `ranked` from 7,429 to 10,249, and of `ranked-token-cost` from 3,759 to 4,299. Each first figure is from an earlier commit and other seeds.
In one simulated run of `ranked` (`benchmarks/guesses.py`), corpora of 10, 100 and 1,000 replies added 10%, 19% and 31%.
