# A thousand stations: reloads, `status` and etcd

All figures are from six cores of a machine with a load of 34 to 89, which stretches them. The fleet has 1,000 servers, and 1,134 cells for a reload or 1,000 for `status`.

## A reload

A reload walked the file for 182 ms on the thread that runs batches, by a script that called the same functions. Each cell's candidates scanned every server and every cell, and were worked out anew for each caller.

A fleet never changes, so it now keeps its ring, its servers by name and each home's candidates. That script then gave 10 ms, but it timed the best of three passes, and so a warm cache.
I measured a real server in its place: the longest that `/health` went unanswered during `POST /reload`. That was much worse than the script had said, since a reload also parses the file and checks it five times.

| Five reloads each | The longest stall |
| --- | --- |
| 0.6.0 | 611 to 656 ms |
| Candidates are kept, alone (with zones of nine) | 100 to 228 ms |
| And each edition is checked once, with that, the parsing and the candidates on another thread | 29 to 40 ms |

The last two changes were made together. A thread helps although it shares the interpreter's lock, since a server hands that over every 0.5 ms. Three alternating rounds then gave:

| Median of five reloads, and the worst | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 0.6.0 | 321; 509 ms | 573; 750 ms | 579; 769 ms |
| Now | 25; 33 ms | 33; 48 ms | 31; 40 ms |
| Now, with zones of nine | 25; 46 ms | 40; 50 ms | 26; 26 ms |

The rest is the node's own reload, which must be atomic. It compares each cell's candidates with the ones that it remembers, and takes checksums of the settings.

## `status`

I expected the walk to be the cause here too. Keeping the candidates took `status` only from 3.3 to 2.9 s, against 1,000 played admin ports that answer in 10 ms. A profile gave over half of the time to Rich's table, which measures and wraps each of 9,000 fields.
Rows are now padded with a format string, and Rich only colours them. A row that is wider than the terminal is no longer folded into its columns.

| Alternating | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 0.6.0 | 3.05 s | 3.66 s | 3.26 s |
| Now | 2.11 s | 1.91 s | 1.95 s |

What is left is mostly imports and the 1,000 HTTP calls.

## A whole fleet's restart on etcd

I ran `benchmarks/etcd_restart.py --servers 300`, with eight calling processes in place of its four. Three real etcd members and 300 real store clients shared the six cores. The cells above the clients are a script, so this leaves out the start of 300 real servers, for which there were too few cores.

| | Every cell served after | etcd's CPU for that | etcd afterwards |
| --- | --- | --- | --- |
| No passwords | 6.4; 7.7; 5.7 s | 13.4; 16.4; 11.5 s | 1.35; 1.57; 1.53 cores |
| Passwords at `--bcrypt-cost 4` | 6.6 s | 13.6 s | 1.35 cores |

Callers and etcd together used all six cores, so these times are bounded by the machine. They are near [those at 270 servers](pacing-the-store.md), and nothing was changed for them.
