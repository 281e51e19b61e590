# Who may hold a cell

## The problem

A recovery must hear every server that may have a token. Polls and censuses each made their own list, from the fleet file, from a file in each folder, and from whichever record they had first seen.
One list [missed the last copy](bugs/former-candidate-that-nobody-remembers.md), and another [waited for retired servers](bugs/census-waits-for-retired-servers.md).

## What was chosen

One function gives the list, afresh at each use (`replication/holders.py`). The record names the candidates, and each former one with the second in which it left. That name goes when the cell's own marks expire that second,
so the count survives restarts and follows `retention_s`. The folders' lists stay, for when the record is lost.

The other options were weighed by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Keep former candidates in the edition | A fleet that is edited by `reload` has none. An edition cannot know for how long a cell has been served, so no name could safely leave. |
| Every recovery asks the whole fleet | A power cut of 270 servers would open about 73,000 links, and five dead servers would keep every cell in doubt. |
| A recovery with no trace of the cell serves in doubt of all who are silent | Two of them could be a running primary and its standby, which nothing has fenced. A founding waits for the same reason. |
| Offers alone | They come too late for a rider who has been told that her reply is unknown. |

## What was guessed wrong

That a copy which is not whole shows an emptied folder. A torn write does that too, and a power cut can tear one on every busy disk. Waiting for the whole fleet would then have darkened cells for any two dead servers.
So that wait needs every disk that answers to lack even the cell's clocks.

## What it costs

- Each write carries the record, which is 46 bytes longer with eight names of two letters. Its time was not measured.
- An edit that changes a cell's candidates costs it one swap, and another `retention_s` later.
- If every candidate is wiped, no other copy answers, and two servers of the fleet are silent, the cell waits for one of them or for `recover --without`. It used to serve after 2 s.

A record of 0.5.0 has no such names, and gets the present candidates from its next primary.

## How it was checked

The model has no fleet file, and its censuses already ask every server, so it did not change. 286 seeds of `chaos` from 81000000 had no failure.
