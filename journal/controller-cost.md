# The controller's cost, and a primary that cannot keep up

## The problem

On `fast-verifier` the simulator gave 83.6% of the ceiling and real processes 73%. The primary was at a full core, and the verifier
idled 12% of the time. All real runs here shared a busy machine, and differ by 2 to 3 points with its load.

## Cheaper bids

`py-spy` on the primary, in percent of the main thread's samples:

| | Picking | Orders | All of the controller | tokens/s |
| --- | --- | --- | --- | --- |
| Bids for every waiting phone at every batch, in arrays (bec8cc8) | 15 | 6 | about 24 | not noted (dd91611 gave 19,043) |
| Standing bids, changed only by a message (2ffe5b9) | 5 | 7 | about 21 | 19,298 |

I expected a cut to a third. NumPy calls that take 1 µs in a loop take about 6 between socket calls, so fewer of them did cut picking. But
the work moved to each draft and each verdict, in plain Python, with the same cold caches. The standing bids stayed, since their cost follows
the turns and not the seats. Sampling each phone's timing three times a second, and planning in four steps on separate ticks, removed the one
long pause (6 ms at 1,000 phones, against a 5 ms batch). A native module was not tried: the controller is a fifth of the primary, and the
package installs without a compiler.

## A price for the primary's time

A turn with a draft costs the primary a message in and an ack out. A filler's turn costs neither, once [its acks are gathered](fillers.md). So when
the verifier idles between full batches, drafts get a surcharge of up to half a token, and phones send fewer, longer ones. At about the same load:

| | Verifier busy | Shaper's CPU | tokens/s |
| --- | --- | --- | --- |
| Without (a3f6443) | 87% | 87% | 19,170 |
| With (56393eb, kept) | 93% | 78% | 19,705 |

## What failed

**A second queued batch**, to ride out the loop's pauses, gave 18,722 against 20,336, with the verifier 86% busy against 95%. That is one run each,
and the first had the busier machine. It was four lines in the station, and was not committed.

**Holding the next batch back** for want of fillers is free in the simulator, where computing takes no time. On `match-day` it left the real
primary's own verifier 85% busy. It is now off while lenders help: 99% busy, and 1.57 times one verifier's ceiling against 1.52.

**Planning a round after its last verdict** was free in the simulator too. On real processes `loose` reached 90.7% of its figure on `rush-hour`,
and on `token-cost` 87.3%, where it gave up drafting. Planning during the last batch (34e4265) gave 93.2% on both.

## By the number of phones

From a busy 32-core Intel Xeon virtual machine, before the server had a front process.

`python benchmarks/control.py` uses the `rush-hour` crowd. Picking and orders are for one batch of 64.

| Phones | Picking | Orders | Taking a draft | Replanning, each second | The whole controller | tokens/s | The primary | Its CPU for a token |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 124 µs | 159 µs | 3.4 µs | 7 ms | 2.2% of a core | 2,517 | 31% | 123 µs |
| 300 | 215 µs | 264 µs | 4.5 µs | 14 ms | 5.2% | 4,465 | 40% | 88 µs |
| 1,000 | 339 µs | 392 µs | 7.2 µs | 29 ms | 8.5% | 7,374 | 50% | 67 µs |

Replanning is spread over several ticks, of which 99% take under 3.2 ms. The primary's figure includes the stand-in verifier's hashing.
