# `chaos` excused the states in which the worst bugs lived

State: fixed; what the simulator leaves out is a [stated limit](../../docs/bench.md#the-simulator)

Found by: the review of 0.3.0

## How it showed

Ten thousand seeds showed no lost or wrong token, and 0.3.0 could give both.

## What caused it

- State was lost only while every cell was whole, so never while acks skipped a standby.
- Engines that waver were spared a restored store and old disks. Those two faults also switched off the check of listed copies, as did a disk that the record called unmerged.
- Every fault was repaired before progress was judged.
- Nothing erased a rider, removed a cell, or looked for expired text. An "expired" error was excused by wall time.

## The fix

| Part of `lab/sim/` | What it does |
| --- | --- |
| `strikes.py` | Loses state at any moment, and often hides the good copy as the bad ones return. Some faults outlast the retention. |
| `custody.py` | Spares only the last copy of an acknowledged token. Checks that whoever serves has all of them, and nothing expired or erased. |
| `lasting.py` | Keeps one server faulty after the storm. Each cell serves, or names that server and serves within 5 s of its repair. |
| `ledger.py`, `served.py` | Judge expiry by the time for which a cell was served |
| `erasing.py`, `operations.py` | Erase riders, remove cells, and erase drained servers |

Verifiers are also drawn with jitter, one to three slots, or batches smaller than a prompt, and can slow to 600 ms.

## On the rules of 0.3.0

The new storms were run on b130ed3, with no erasures, and without asking a waiting cell whom it awaits. The check of listed copies was off too, since those rules did not
claim it.

| Fleets | Run | Failed | A primary lacked acknowledged tokens | Two primaries | A false final error | Stopped, late or never home |
| --- | --- | --- | --- | --- | --- | --- |
| `first`, seeds 0 to 399 | 400 | 32 | 17 | 0 | 2 | 13 |
| `wavering`, seeds 0 to 1,599 | about 400 | 44 | 25 | 1 | 0 | 18 |
| `third`, seeds 0 to 599 | about 160 | 10 | 2 | 0 | 0 | 8 |

With the check of listed copies on, 38 of those 400 `first` fleets failed. Eighteen failures were replayed, and the rest were not traced.

| Seed | What happened |
| --- | --- |
| `first` 77, 85 | A recovery was content with two disks. In 77 it served 7 of 16 acknowledged tokens. |
| `first` 38, 41 | The same with three or four disks, while the last copy was cut off |
| `wavering` 1263 | A lost record and wiped disks founded a cell twice |
| `first` 302 | `unknown_session` for a reply that the disks had |
| `first` 5, 82 | A recovery was led by a hung verifier. The cell stood still, and in 82 its sessions expired. |
| `first` 9, 14, 59, 113 | One full disk held a recovery up for as long as it lasted |
| `first` 34, `third` 340 | So did one server that was cut from the record store |
| `third` 28 | A cell never came back, as every server had dropped its copy |
| `third` 347 | A helper slowed down, and a phone waited over 2 s |

No replayed failure was traced to a reserve that deleted the last copy, to a move from a short copy, or to starved prefill, so it is not shown that the storms reach those.

## What it found since

[A move from a removed cell](move-from-a-removed-cell.md), [a removed cell's text that came back](copies-that-nobody-expired.md), [an expired session that a standby kept](standby-kept-an-expired-session.md), [a return to a slow home](return-to-a-slow-home.md) and
[a slow spell that was remembered](slow-spell-was-remembered.md). Under the new rules for recovery it also found sessions that expired under a primary that could not serve, and a
recovery that stood still when only its winner was cut from the store.

Five alarms were false, and the checks were made exact for them:

- An ack of a session that is being erased needs no second disk.
- A folder that is put back after its server has answered `erase` may hold the text again. It must still never be served.
- An epoch may be used again once its process is dead, and the store and every disk have lost it.
- `drain --erase` may not be given the last copy if the record does not count on that server. That is the storm destroying it.
- A cell that was removed and put back awaits every candidate, as after a power cut.

[Six more](false-alarms-of-the-checks.md) were traced later.

It still spared the last copy, and took the cell's own clock on trust. [Both were mended later](../judging-text-from-outside.md).

## What is left

The simulator has no files and no processes. So `chaos` runs no plug-in's worker, and cannot see damaged files, name lookups, logs or certificates. Tests on real processes cover those.

No seed has more phones than a cell has shares, so `chaos` could not see [the shares that a new primary left out](admitted-phones-with-no-share.md). Scripts with 20 seats cover that.
Its shaper takes no processor time, so it could not see [dials that waited to be accepted](late-resumes-seen-once.md).

## The tests

`tests/sim/test_storm_checks.py` makes each new check fail.
