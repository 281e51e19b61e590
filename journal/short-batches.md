# Short batches: winning back `fast-verifier`

## The problem

After deadlines, hashes and accounts had come in, `fast-verifier` gave 5 to 9% less than 7c6e92c on real processes, and its slowest 5% fell from 10 to 6.5 tokens/s. The
simulator gave 22,159 for 7c6e92c and 22,129 for 5d0f4b5, with the same slowest 5%. So it was CPU, and not policy. The slow phones were a symptom: an idle verifier raises
[the price of a message](controller-cost.md#a-price-for-the-primarys-time), and they are the first to stop drafting.

Unless marked, real runs lasted 26 s on six cores of a busy 32-core AMD EPYC virtual machine, with the primary and the shaper on a core each. Its speed drifted by up to 40%
within an hour, so only neighbouring runs compare. The runs at 3.6 and 2.6 ms stand in for slower cores.

## The profile

`py-spy`, in percent of the primary's wall time. The new code's runs had a host about 10% slower, to judge by functions that had not changed.

| | 7c6e92c | After 32d458d | After dc326cf, at 3.6 ms (7c6e92c there) |
| --- | --- | --- | --- |
| Planning, without the policy's pick | 0.6 | 7.7 | 2.6 (0.6) |
| Committing, with orders and acks | 19.9 | 21.2 | 25.4 (23.1) |
| Reading phones | 12.1 | 11.9 | 11.8 (11.7) |
| Writes, their confirmations and the writer | 11.2 | 11.5 | 13.1 (9.9) |
| The stand-in's hashing | 5.8 | 7.4 | 8.5 (8.7) |
| Ticks | 3.4 | 4.8 | 5.0 (2.9) |
| Requests | 1.4 | 2.3 | 2.5 (1.9) |
| Idle, and the event loop itself | 28.4 | 17.3 | 12.7 (22.4) |

The deadlines were over half of the loss. The running hash took 1.7, padding 0.5, accounts 0.3, and `Capacity.for_new` 0.4. The live page's sample took only 0.6, but all at once: 6 ms
each second. Only one batch is ever queued, so most of such a burst is lost to the verifier.

## What was tried

| Step | Tokens/s | Beside it | Verdict |
| --- | --- | --- | --- |
| A third of the array operations, and an early exit when nobody is due (32d458d) | 19,293 | Before: 19,163; 7c6e92c: 20,728 | Kept, but little |
| Looking at the deadlines every 20 ms, and no bursts from the live page or the seats (dc326cf) | 21,247, 21,168 | 7c6e92c: 21,409, 21,255 | Kept |
| The same at 3.6 ms | 23,371, 24,714 | 7c6e92c: 26,229, 26,359 | Not enough |
| Every second batch writes for both, at 3.6 ms | 25,473, 24,540 | At 5 ms: 21,224, 21,187 | Acks come later even when there is time |
| That only while the verifier waits | 25,144, 25,590 | At 5 ms: 21,395, 21,161 | Kept, as the next line |
| With calm ticks meanwhile, and fewer cache misses in the meter and the auction (f84cdfd) | 25,974, 25,352, 26,567 | 7c6e92c: 26,580, 25,899, 26,710 | Kept |
| `malloc` with huge pages for the servers | 26,186, 26,210 | The last two pairs above | Within the noise |
| The same with a large thread cache | 25,628, 25,908 | | Within the noise |
| A second queued batch, at 5 ms | 17,253 | Without: 14,105, on an overloaded host | Proves nothing, and the bench allows only one |

The trials that were not kept were a few lines behind a switch, and were not committed. On the quiet machine, over three seeds, ecf1096 gave 21,538, 21,803 and 21,464, against 21,671, 22,001 and 21,561 for
7c6e92c. That is 0.7% less, so the limit holds and the aim of passing it does not. The primary still spends 37 µs a token against 34.

**I expected the early exit to be enough.** It often does not apply, since `flow` serves its poorest drafters just before they are due. And a NumPy call that takes 1 µs in a loop takes 10 to 15 between
socket calls, so even eight calls were 2.6% of the primary. The cure was to ask less often. A deadline can now be seen 20 ms late, which a verifier with 30 ms batches always had. A verifier with a cache, one with
guests that are due, and one whose last batch was filled by due turns still look every time.

**Sharing follows the plan's lateness,** and not the verifier's idle time. Rounds and cohorts idle it on purpose, and would have had their acks delayed for nothing.

## The price of a message

Runs fell into two groups at much the same idle time: about 26,200 with a slowest 5% of 12, and about 25,600 with 8. A busy host's stalls idle the verifier by about 3% whatever phones send, which was just where the
price began to rise. I hoped that shared writes had made the price needless, and it is 22 lines. With the primary slowed by tracing, real runs could not tell (19,601 and 16,395 with it, 18,605 and 18,716 without).
The simulator with a cost for each call could. Entries are tokens/s and the slowest 5%:

| µs a call | No price | From 3% idle | From 5% (f6102ee) |
| --- | --- | --- | --- |
| 1.8 | 22,154; 11.4 | 22,141; 11.2 | |
| 2.3 | 21,476; 11.8 | 21,606; 9.1 | 21,546; 11.4 |
| 2.7 | 19,190; 11.1 | 20,330; 6.4 | 20,386; 6.3 |
| 3.2 | 16,463; 9.1 | 17,682; 6.1 | 17,669; 5.9 |

It is worth 6 to 7% in a true overload, so it stays, with the higher threshold. That model starts a batch when the callback that submits it begins. A loop that has fallen behind there may never plan ahead again,
and then shares no writes, so these rows say nothing about sharing.

## The packed cell, and an heir

Neither has a hot spot. In `ranked-match-day` the primary was about 55% busy: commits took 10 points, reading phones 9, lending 7 and ticks 4. Six cores could not carry its phones, so its goodput was not measured here.
`match-day` gave 14,023 against 14,173 for 7c6e92c. The simulator gives 15,020 and 14,952, and 17,029 and 17,022 for `ranked-match-day`, so no policy has lost anything.

What real processes lose there is time and not CPU. A lender's verifier is 95% busy, against 100% simulated: it cannot queue a batch that must hold its own riders again, so it idles for 1.2 ms in each 30. Of that, 0.3 ms
goes on their commits and 0.6 on the plan. Two or three batches in a hundred also miss their guests. Queueing ahead would give those riders every other batch, so it was not built. The rest of the gap is
probably the longer turn of a lent draft, since 10 ms between stations [costs 6%](lent-slots.md); that was not measured alone. On the quiet machine ecf1096 gave 1.96 and 1.78 times the ceiling, against 1.98 and 1.79. **The aims of 2.10 and 1.85 are missed.**

The heir of one cell of 800, with 30 idle helpers, was about 60% busy in its first 4 s and afterwards (`benchmarks/heir.toml` cut to two cells and one fault). Commits took 6 to 9 points, reading phones 6, lending 6,
standing by for its neighbour 4, the recovery's review 3.5 and helpers' stocks 3. It resumed everyone in 1.39 s. The whole scenario starved six cores.

## Fewer lines in `control/`

The aim was 300 fewer than 2,936, with every history the same to the byte. The controller's protocol had one implementation, so the two became one class, which is `verifier-only` by itself. `naive`, `lockstep` and `loose` each extend
the one before, and forwarders went (4ec3c68, 90cb2ee, f8f01f6). That is 207 lines. The first two commits left 32 histories unchanged: eight policies on small copies of four scenarios.

The rest would have cost something. A shared search for the uplink's price in `windows.py` and `grouping.py` was no shorter than the two. The bet on a surviving chain is 36 lines, and [gains 1%](mixed-regime.md) with middling padding.
Rare plans are 12, and halve the planning. `cohorts` has 17 lines that guard waits, which the deadlines now also do, but deleting them would change a baseline.

Simulated for 40 s before and after all this (5d0f4b5, and a commit soon after 90cb2ee, with the new threshold), with others' changes in between:

| Tokens/s | `rush-hour` | `ranked` | `token-cost` | `heavy-drafts` | `weak-signal` | `trip-help` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6,296 | 7,913 | 4,053 | 2,683 | 2,963 | 10,460 |
| After | 6,310 | 7,916 | 4,057 | 2,682 | 2,964 | 10,470 |

## A review that held the verifier up

At ea45eeb, `assistant` had 9% less goodput than 7c6e92c on all three seeds of a comparison on real processes, and none less in the simulator or on four cores of another machine.
I first suspected the quicker search for the price. Giving the run only two cores reproduced it, and the gaps between the primary's batches showed the cause: 20 to 40 ms, about four times a second.

That was the review of the cell's copies. Since spare prefill stopped counting as planned (aa6de33), each review ordered about 550 texts for each standby, with a dozen NumPy calls on three-element arrays for each.

| One run each; 35 s on two cores | A review, in ms of CPU | Gaps over 10 ms, in 19 s | Tokens/s |
| --- | --- | --- | --- |
| 7c6e92c | | 11 | 3,682 |
| 5d0f4b5 | 7.6 | 22 | 3,604 |
| ea45eeb, twice | 14.1 | 41; 45 | 3,436; 3,444 |
| **The same orders, from plain lists** (3a480da) | 8.4 | 14 | 3,587 |

The simulator charges nothing for a review, so no simulated figure could have shown this. A standby can prefill only about 320 of those texts before the next review, so ordering fewer is the next thing to try.
