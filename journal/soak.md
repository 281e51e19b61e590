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
