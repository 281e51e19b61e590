# From a district's repair to its last rider's token

## The problem

In [the second run of 40 stations](metro.md#the-second-run) the power cut held by 0.05 s. One candidate was dead, so each cell needed all of the seven others. By the logs, in seconds from the launch:

| | Cell 1, whose home was the slowest to start |
| --- | --- |
| The four servers have started | 0.9, 1.3, 1.5 and about 1.95 |
| A busy neighbour that kept its power is silent | About 1.7 to 2.9, and again from 3.7 |
| The claim, which also gave the dead server 0.5 s from that neighbour's first answer | 4.09 |
| The census; the standbys are listed; the last token | 4.47; 4.65; 4.95 |

## The start

With the fleet file of 270 stations, a server used 1.17 s of CPU before it listened for its peers, and now uses 1.03 to 1.05 s (two starts each).

| Part | CPU | What was done |
| --- | --- | --- |
| aiohttp reads the system's certificate authorities twice as it is imported | 0.11 s | They are hidden from it (1f08ecff) |
| Libraries | 0.6 s | |
| The server's own modules | 0.22 s | |
| The fleet file: parsing, checking and each cell's candidates | 0.12 s | A small server no longer plans workers |
| The stand-in's words, for phones to download | About 0.05 s | |

I took some modules' 20 ms for garbage collections. Turning the collector off during imports gained nothing that I could measure, and was not committed.

## The wait for the last candidate

A recovery gave it 0.5 s from the newest answer, to save a doubt. One that has heard five servers now gives it 0.1 s, unless it is the home (92e0e800). That also takes a district's slowest server off its neighbours' path.
Only the time changed. The model already lets a recovery leave out any one server at any moment.

Two other ways were weighed, and not built. Neighbours could say who has long been dead, but inside a district none kept its power. A short wait in every fleet would put most restarts of three servers in doubt.

The simulator had 18 servers, of which ten lost power silently and started 1 to 2 s after the repair. Each of their cells had six riders, batches took 40 ms, and computing was free. These are the last tokens, in seconds from the repair:

| The cut; the dead server | Cells that may use the dead server: before | After | The worst cell: before | After |
| --- | --- | --- | --- | --- |
| 10 s; beside the district | 2.54 to 2.57 | 2.17 to 2.48 | 2.58 | 2.55 |
| 14.5 s; inside it | 2.64 to 2.83 | 2.18 to 2.67 | 2.83 | 2.67 |
| 31 s; beside it | 2.65 to 2.73 | 2.29 to 2.54 | 2.73 | 2.54 |

Claims come up to 0.4 s sooner, but the worst cell gains much less. **A home that starts last needs about 0.7 s anyway,** most of it after its cell is served, while it measures its verifier and prefills.
I had expected phones to be stuck in dials to silent machines. None was more than 0.3 s behind its cell's others.

A cut that reached the ten servers one by one, over 4 s, made one edge cell fail over three times, with a wait of 2.3 s.

## What grows with the fleet

- Each of the 524 load processes drew all 90,000 phones, in 4.9 s of CPU. It now draws its cell's, in 0.03 s (e5fe2319). `stage`, `check --part` and the join still draw them all, once.
- A primary under load, with the file of 270 stations, spent under 1% of its profile in the functions that walk that file.
- A founding asks every server of the fleet, so the first start of 270 opens about 70,000 links for a moment. That was not run.
