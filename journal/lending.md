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
about 2 ms between batches on real processes, and lenders are about 93% busy.

**Guests may lengthen a batch by 6% at most**, by the lender's measured cost. With a fixed cost for each batch they are free, and with a
cost for each token, a lender that has riders of its own lends little.

The figures for real processes are in [Many stations](../docs/fleet.md).
