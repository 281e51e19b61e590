# Shedding work when CPU is short

## The problem

[The metro of 270 stations](metro.md#all-270-stations) broke the 2 s 2,953 times, on hosts that withheld half of their CPU. The worst server gave 98 tokens/s to 67 riders, with its verifier idle and its process as busy as its host allowed.
It was just as busy once its cell had gone, and then took 22 s to catch up on 0.1 MB. So its own riders were not what held it up.

`benchmarks/starved.py` stops and continues some servers of eight, for spells of random length. Timing each kind of message on one of them showed the rest.
Three cells' writes arrived faster than it could take them, so each turn of its loop read more than the last, and it ticked once a second. Each primary dropped it, caught it up and listed it again, and it never stopped being sent every write.

## The rules

1. **A standby that is dropped keeps its stream.** It used to be caught up afresh, as did the sound one that later gave way to it. Meanwhile the cell had no reserve.
2. **Probation** (`replication/probation.py`). One that has fallen behind takes no listed standby's place for 1.25 s, then 5 s and then 20 s. Each change of the list makes every phone dial.
3. **A starved server says so, and is sent no writes.** Its primaries go on to their next candidates, as if it were dead, and feed it only to make up three followers. A cell's home and its site disk are always fed.
4. **It lends nothing.** To the pool it is leaving, so its guests go as they would in a drain.
5. **Then its cell goes, by a planned move,** to a standby that has half its lag, has room, and has not just taken another. A hub at home keeps its cells.
6. **While sessions rest, an idle verifier is looked at once a tick,** and not at every message. That took up to 48 ms of the 160 ms that a process had in each second, and now takes about 8.

A process is starved if it keeps stalling, or if [rests](cpu-in-admission.md) have failed for half a second to bring its ticks within 60 ms. If it had riders then, it stays so for 60 s, and four times as long after each relapse.
