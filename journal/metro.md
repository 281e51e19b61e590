# A metro on many machines

## The question that one machine cannot answer

A metro of 40 uneven stations has about 13,000 phones, and needs some 200 cores with its crowd. One machine of 32 can run a tenth of its riders, over loopback, with one disk and one clock.
That cannot show whether every promise holds, with no operator, when:

1. four neighbours really lose power, and with it their unsynced writes and their connections;
2. a dead hub's cells land on ordinary servers of two cores, at full load;
3. a station is really cut off, with its phones and its site disk;
4. a three-member etcd carries the whole fleet through all that.

So 40 stations run first, and 270 only once those keep their promises.

## Judging a history that nobody can gather

The history of 270 stations is about 30 GB. Most checks need only one cell's phones and shaper, or one verifier's batches. But a verifier's cache rules need the length of each prompt, which the phone's machine recorded.

| Option | Verdict |
| --- | --- |
| One large judge | 4.5 GB took 8 to 11 minutes, after it had been copied |
| Send each batch's jobs to their cell's machine, and each request to its verifiers' | It keeps every check, but moves a third of the history, in two rounds. Not built. |
| Infer each prompt's length from its prefills | A text that is dropped and prefilled again looks longer, which gives false alarms. Not built. |
| **A server states each text that it begins to prefill, and the join holds that to the request** | Chosen (17955a48) |

Each machine writes a part of about 100 bytes a session. A test requires that the parts give exactly the report of the whole, and plants seven faults in single machines' histories.
Three of the stand-in's rules compare a batch's time with an ack's, and need the whole history: that no token is shown before its batch ends, that long-saved text is not checked again, and who may check without lending.

## How the runs were made

`draftcell stage` laid the 40 stations of `benchmarks/metro.py 40` over 60 virtual machines with 223 cores. An ordinary server had two cores, a hub eight, and the site disk one. Fifteen machines ran the 13,097 phones and their shapers, and three ran etcd. There was no TLS.
The machines' traffic goes through tunnels that use their cores, their speeds differ by up to a factor of two, and their hosts withheld up to 40% of some machines' CPU at times.

A killed server's processes got SIGKILL. The cut-off station's three machines were partitioned from all others. The district was partitioned and then lost power, with its unsynced writes.
`benchmarks/witness.py` took each fault's time from the servers' last beats. Each machine judged its own history, in 22 s at most, of 5.4 GB in all. Joining the 32 MB of parts took 5 s.

## The first run

It ran at 17224f3. A run in the simulator with a twentieth of the riders took half a minute for each of its seconds, and was stopped before its faults. None was made on one machine.

| | |
| --- | --- |
| From 40 to 80 s, with a hub dead | 184,644 tokens/s. The slowest 5% got 6.4 tokens/s, the first token took 0.78 s at p99, and nobody was refused. |
| The whole run | 163,378 tokens/s, and no dark cell |
| Exact, Saved, Once | Held |
| The cut-off station | Every rider resumed within 1.21 s |
| The hub's crash | Every rider resumed within 3.28 s, but **Fair was then broken 777 times** |
| The power cut | **Resume was broken 41 times.** Two cells took 5.1 and 7.0 s from the repair. |
| Load late, at p99 | Phones 12 ms, and shapers 16 ms |
| An ordinary server's main process | 0.4 to 0.8 of a core |
| etcd | 200 requests and 12 writes a second. One member took them all, with 0.3 of a core. |

- **Two of the hub's three cells went to one ordinary heir,** though another standby was free. Its loop fell so far behind that calls to etcd timed out, its standbys came and went, and the hub, once back, caught up at 20 kB/s.
  Its riders waited up to 5.4 s for 25 s, and its guests from four other cells up to 2.7 s.
- **Restarted servers took other cells' archives before they recovered their own.** With one candidate dead, both cells needed a server whose host withheld 40% of its CPU. It answered after 3.5 s, and took three healthy cells' copies while it claimed its own.
  Its phones had their first token 1.3 s after the census.
- **A cell that lost both standbys** had eleven waits of up to 2.18 s.

## The second run

The question is whether the hub's crash and the power cut now keep their times on the same machines, where a server has two slow cores. The simulator charges only a guess at that cost, and one machine cannot carry the crowd.
