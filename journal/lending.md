# Lending

## The problem

One verifier caps `match-day`'s packed cell at 7,855 tokens/s, while its three neighbours run batches that are about a tenth full. With all
their spare slots and no distance between stations, the same linear program gives 17,589, or 2.24 times. So twice the ceiling needs 89% of
a bound that allows no queueing. With that many slots, a turn yields under two tokens, and what limits the cell is how soon each phone hears
back.

## Decisions

**The lender keeps nothing.** A loan carries the request and the whole reply so far, and the lender's cache is only a saving. A dead lender
then costs one retry, and there is nothing to recover. The price is bandwidth, roughly a kilobyte a loan. Sending only what the lender
lacks was not built: in a profile of the packed primary, all of `Borrower.offered` was 5% of the samples.

**The lender sets the pace.** Only it knows when its next batch is planned and how much room its own riders leave. It offers that room,
and the borrower fills it. If borrowers pushed, sequences would queue at a lender while another had room.

**Offers are timed.** We built both. In the simulator, `match-day` for 35 s, tokens/s in the packed cell:

| Between stations | Offer when a batch starts (06520fb) | Offer one round trip before the next is planned |
| --- | --- | --- |
| 2 ms | 13,369 | 13,878 |
| 10 ms | 13,111 | 13,445 |

An early offer picks drafts early and then leaves them waiting at the lender, so they are shorter and their phones hear later. The gain
shrinks with distance, since the round trip then takes up much of a batch anyway.

**A lender does not queue a batch ahead for its guests.** That would cost its own riders a whole batch at every turn. It leaves a gap of
about 1 ms between batches on real processes.

**Guests may lengthen a batch by 4% at most**, by the lender's measured cost. With a fixed cost for each batch they are free, and with a
cost for each token, a lender that has riders of its own lends little.

The figures for real processes are in [Many stations](../docs/fleet.md).

## Where `match-day` lost the rest

The aim was 1.80 times one verifier's ceiling of 7,855, with plain drafts. A model with true parameters, and then the simulator, took the bound apart:

| Step | Tokens/s | Times |
| --- | --- | --- |
| The linear program | 17,500 | 2.23 |
| The phone must draft the verifier's own token too | 16,800 | 2.14 |
| An upload at the floor share takes 20 ms or more | 15,600 | 1.99 |
| 7.5 ms for saving and waiting for a batch | 15,350 | 1.95 |
| The simulator, where some 100 phones stop drafting to fill slots | 14,660 | 1.87 |
| The same with offers 2 ms earlier and every top-up | 14,540 | 1.85 |
| And with a price for moving to a verifier that has no cache | 14,090 | 1.79 |

So 2.00 is out of reach. On real processes the lenders lost more in two ways:

- **A gap of 1.7 ms between batches.** Half of it was the stand-in's own: a timer that fires up to 1 ms late, and hashing after the wait. It now hashes during the wait and
  ends it on time (62aeaed), which left 0.8 ms. No accelerator has either cost, so this corrects the bench and would gain nothing with a real model.
- **One loan in twenty came just too late,** and the lender ran a nearly empty batch. It now waits up to 6% of a batch for a borrower that took its last offer (bdd0345).
  Nearly empty batches fell to about one in eighty. Ending the wait on time without this had made them more common, and lost goodput.

Side by side on a busy machine the two gave 14,111 against 13,877, in one run each. On a quiet machine with slower cores, three runs gave 13,747 to 13,969, or 1.75 to 1.78,
against 1.67 to 1.70 for 860d88a. **1.80 was missed.** Lenders there are 96% busy and their batches 98% full.

The quiet cells' replies took 0.4% to 1.0% longer than with no lending (`benchmarks/lending.py`), so lending is now on by default.
