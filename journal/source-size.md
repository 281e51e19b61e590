# Why 0.5.0 has more source than 0.4.0

## The problem

Simpler expiry, erasure and storage were expected to take about 2,000 lines from 0.4.0's 38,591 (6b1ba53). At 653266a6 there were 47,552. Each count is of all lines of Python under `src/` outside the lab:

```sh
git grep -c '' COMMIT -- 'src/*.py' ':!src/draftcell/lab' | awk -F: '{n += $NF} END {print n}'
```

**The aim was missed by far.** A search for cuts removed 104 lines on balance, and moved 1,205 into the lab.

## Where the 8,961 lines came from

Each commit's net change is put under its main subject. Some commits have two, so the rows are only roughly apart.

| The work that was to shrink it | Lines | Largest commits |
| --- | --- | --- |
| The data folder without SQLite, with its readers of old folders | -574 | c1e31a95 |
| No serving beside older releases | -228 | a82b7496 |
| The fence against those, and `upgrade` | +110 | d22479ff |
| Expiry by lines, ranks, and the end of erasure by rounds | -195 | 7ef7207d, 3508728f |
| The set of erasures, in the store, in each folder and on each link | +620 | e5877f07 |
| Erased text leaving memory, and phones refusing weaker addresses | +348 | 5616de0e |
| **In all** | **+81** | |

So that work alone would have missed the aim. Its deletions came to half of what was expected, and the new guarantees cost as much again.

| Features | Lines | Largest commits |
| --- | --- | --- |
| Hubs' workers | +2,288 | 5e1af9e3 |
| `apply` and `restart` | +1,103 | b16d2568 |
| One URL, and identity providers | +872 | 1830bb16 |
| Notices and staff | +851 | 3bbe952f |
| The gateway: the Responses API, metrics, proxies and sharing | +771 | 93e129f5 |
| Serving in doubt | +612 | 952cd9cd |
| N-grams, and files for the JavaScript client | +540 | 974a502d |
| Site disks | +390 | 73ffca65 |
| CPU in admission, and cheaper writes | +241 | 0abe14ec |
| `status`, the fleet's page and first tokens | +196 | ba75971d |
| Radios that drop out | +191 | 1de009b4 |
| The pool and engines, less the recovery code and the vote that they replaced | +170 | 5fe73d44, f9149264 |
| Pacing the record store | +153 | d0013310 |
| Smaller fixes | +502 | |
| **In all** | **+8,880** | |

| Packages | 6b1ba53 | 653266a6 | Change |
| --- | --- | --- | --- |
| `server`, `verifier`, `editions` | 1,954 | 5,192 | +3,238 |
| `engine`, `pool`, `control` | 8,882 | 9,880 | +998 |
| `cli` | 2,531 | 3,483 | +952 |
| `gateway` | 951 | 1,767 | +816 |
| `models` | 6,133 | 6,838 | +705 |
| `client` | 2,055 | 2,756 | +701 |
| `replication`, `cell`, `sessions` | 7,249 | 7,778 | +529 |
| `protocol` | 1,071 | 1,486 | +415 |
| `net` | 1,303 | 1,684 | +381 |
| `storage`, which became `disk` and `records` | 3,980 | 3,938 | -42 |
| The rest | 2,482 | 2,750 | +268 |

## The search

About 60% of the source was read for cuts. `engine`, `control`, `pool`, `replication`, `verifier` and most of `cell` and `guess` were searched only by tools, since most were being changed, and [an earlier pass](fewer-lines.md) had found little in the core.
The tools listed members that nothing reads, by mypy's types; defaults that no caller overrides; methods that only forward; and any four lines that stand twice.

They found one dead method, and no repeated logic longer than a few lines. My guess that features built side by side had each brought their own plumbing was wrong.

| Commit | What | Lines |
| --- | --- | --- |
| 75827718 | A second protocol for reading requests, and its defaults in each verifier; two ways each to weed a draft, cut at a stop and count the stand-in's tokens | -46 |
| 601ab907 | The dead method, three that forwarded, and a list of the page's files | -20 |
| ccbc593e | Commands' own ranges, reports of bad files and calls to recover | -18 |
| 63bdec72 | Three reports of a taken port, and two ways to run a short process | -15 |
| 220a12f7 | Ten awkwardly wrapped expressions, less the split of the fleet file's checks. This is layout, and no logic went. | -15 |
| 0671e899 | Cases for systems other than Linux, where a server's timers cannot start | -13 |
| 192fa32e | A phone's handling of a status, in four functions for one. The first fleets of 34 chaos seeds sent the same bytes before and after. | +22 |
| 1dcbcc07, b3b37d5a, 244030f3, a65bc83b | The package `admin`, out of `net`; new names where "site" and "station" each meant two things; the move below | +5 |
| | **In all** | **-104** |

Two moves deleted nothing. Three drafters that only simulated phones have went to the lab (cb5253d3, 164 lines), and so did the commands that need it (a65bc83b, 1,041).
The lab is now the top layer, which replaces a lint rule that covered five modules, and an exception. 0.4.0 had 1,134 such lines, so its figure to compare with is now 37,457.

## What was kept

These were judged by reading, and not built. The savings are estimates.

| Cut | Lines | Why not |
| --- | --- | --- |
| Readers and converters of old folders | 550 | What any release stored must open whole. |
| The rival policies, into the lab | 640 | The fleet file offers them, and real servers run them. |
| Constructors' `self._x = x`, by a class decorator | Under 520 | It removes no idea, and most of those constructors do more. |
| The SQLite record store | 300 | One machine would need etcd. |
| `reload` of a whole fleet file, beside `apply` | 30 | Both already take one path, and 0.4.0's operators use it. |
| Every server as a parent with one worker | 60 | Each start would launch another process, and each batch cross a socket. |
| One kind of call for the front, the writer, the workers and plug-ins | 100 | The front and the writer are on each ack's path, the writer starts with only the standard library, and a plug-in must be killed in mid-call. |
| The gateway's listener, by aiofastnet's | 40 | [It was tried](bugs/busy-gateway-accepts-slowly.md), and spun when it ran out of files. |
| `tomlfile`'s explanations, by msgspec's own errors | 100 | Those name the first rule that failed, and not what is allowed. |

Nothing is left that only lets an old server run. A few lines let one be refused by name.

## What limits the figure

Of 46,547 lines at 192fa32e, 8,084 were blank, 4,016 were imports and 3,945 were docstrings and comments. The other 30,502 are nearly all documented features, or rules with a fault behind them.
Getting back under 0.4.0 means dropping about 9,000 lines of features. Hubs, plug-in engines and the built-in real models together have under 7,000.

The last fixes, mostly for starved servers, dark cells and held requests, brought the count to 47,683 at 2c52299b.
