# An hour near 1,000 seats

One cell on three servers ran for an hour under `draftcell bench`, with [this scenario](../benchmarks/soak.toml). 10,780 phones came and vanished, and 44 random faults struck. It was run three times.

| | Three cores | Eight cores, at 6a8b7e4 | Six cores, at c97ea21 with two fixes |
| --- | --- | --- | --- |
| Exact, Saved and Once | Held | Held | Held |
| Resume and Fair | **Broken**: waits of up to 379 s | **Broken** after 51 minutes: waits of up to 117 s | Held |
| The slowest resume | | 113.5 s | 2.74 s |
| How late the load ran, at the 99th percentile | The shaper, 1.5 s | The phones, 527 ms | The phones, 3 ms; the shaper, 8 ms |
| The home's main process at 12, 30 and 54 minutes, in MB | 488 at its peak, on some server | 190, 267, 327 | 177, 188, 191 |

The first run saturated its cores, and showed only [a fault in dials](bugs/dials-that-were-given-up.md).

The second showed [a leak](bugs/past-epochs-stayed-in-memory.md). Its late waits began as all four processes of phones went from under half a core each to a whole one, while the servers used no more.
The bench kept each vanished phone's three sockets open for ever. By then that was about as many as the 28,232 ports from which one address can be dialled. The ports were not counted in that run.

The bench now frees those sockets after 12 minutes, by when every server has given them up. With that and the fix of the leak, the same seed kept every promise, and the phones' processes stayed under half a core.
It seated 958 phones on average, and gave 6,542 tokens a second. The other two servers levelled off at 165 and 169 MB.

## Memory while phones come and go

With TLS, a server of 0.4.0 grew from 137 to 213 MB over 60,000 arrivals. The guess was the TLS library's two buffers of 263 kB for each link. `benchmarks/arrivals.py` showed that they are the lesser cause.
Each row is one run, and gives MB at the first and the last count.

| Links; arrivals | Changes | Main process | Front |
| --- | --- | --- | --- |
| 2,400; 8,000 to 40,000 | None | 120 to 165 | 175 to 191, and rising by 4 in the last 8,000 |
| The same | Small buffers | 121 to 169 | 188 to 203, and rising by 1 |
| 500; 8,000 to 16,000 | No cycle | 104 to 105 | 77 to 82 |
| The same | Both | 105 to 105 | 78 to 79 |
| 2,400; 10,000 to 120,000 | Both | 107 to 109 | 195 to 213 |

**The main process grew by 1.4 kB for each arrival.** tracemalloc found 12,430 connections beside 2,400 links. A connection and its throttle referred to each other, so one that had lived long enough to be old
waited for the collection every five minutes. Closing now breaks the cycle. Phones that a shaper binds have no throttle, which is why the runs above did not show it.

**The front's buffers** are mostly never touched, so they cost little at first. Presumably, as links come and go, other data lands in them, and ever more of the heap is resident: up to 1.3 GB for 2,400 links.
A phone's link now has one record each way, 33 kB. That cost 13 MB more at the start, but bounds those buffers at 80 MB. Their effect on speed was not measured.

In the last run both were level from 60,000 arrivals on: the main process at 109 MB, and the front between 200 and 217. The machine was busy, so only 113 phones came a second, for 18 minutes.
