# The data folder's engine

[Frames](frames.md) have since replaced SQLite.

## The problem

No ack leaves until its batch is synced on three disks, so the time of one small write is added to every phone's round trip. A batch
changes 64 sessions by a few tokens each, 30 to 200 times a second, among some 30,000 that are kept. The store must also tell a damaged
file from a good one, and give its space back as sessions expire.

## What was compared

`benchmarks/storage.py` at 860d88a holds all six; the writer process came in with da78db8, and the others with bcea1c7. It makes 600 writes, one every 5 ms, and
times each from the call to its callback. These figures are from two cores of a shared 32-core Intel Xeon virtual machine, on ext4. The
busy loop works 90% of the time, with the server's GIL switch interval of 0.5 ms.

| Layout | Idle loop: median, p99 | Busy loop: median, p99 | Written for each batch |
| --- | --- | --- | --- |
| **A log in SQLite, one statement a group** | 0.8, 3.9 ms | 9.9, 29 ms | 10 kB |
| The same, with bound parameters | 0.9, 3.4 ms | 10.2, 44 ms | 10 kB |
| A row for each session, by id | 1.7, 50 ms | 25.2, 65 ms | 393 kB |
| A row for each session, by age | 1.5, 7.2 ms | 20.7, 44 ms | 268 kB |
| A plain file, opened with `O_DSYNC` | 0.8, 2.1 ms | 10.2, 30 ms | 2 kB |
| The same log as the first, written by a process and not a thread | 1.1, 2.4 ms | 1.5, 9.2 ms | 10 kB |

## The choice

[Sessions at rest](resting-sessions.md) have since left the log, and a fold is now called a compaction.

A log of opaque entries in SQLite, folded now and then into whole sessions.

- **Rows for sessions** are the obvious schema, and the worst. Each of the 64 rows dirties a page, so a batch writes 27 to 39 times as
  much. At 33 batches a second that is 0.8 to 1.1 TB a day for each cell held, against 29 GB.
- **The plain file** writes least, and is no faster once the loop is busy. It would need its own handling of torn tails, its own
  compaction and its own atomic switch between files. SQLite does those, and a fold is one transaction.
- **Bound parameters** take three calls, each of which lets go of the GIL and must win it back; one script does so once. The script holds
  only whole numbers and hex, so no user's text becomes SQL. The gain is uncertain: one run gave a busy median of 17.5 ms for parameters,
  and the run above shows it only in the p99.

LMDB and RocksDB were not measured. The plain file is the bound on what any engine could gain, and it showed no gain under load.

## What the numbers taught

The disk is not the cost. The same write takes 1 ms beside an idle loop and 10 ms beside a busy one, whatever the engine, because the
writer thread waits for the GIL on its way in and out. The server shortens the switch interval from 5 ms to 0.5 ms for that reason, and
here it made no difference (9.4 and 9.9 ms).

A writer process does cure it, and is the best row in the table. It was measured last, and left out at first: it has to hold the
folder's lock and never outlive a killed server, and with 800 phones a whole save, standbys included, averaged only 7 ms.
[It was added later](primary-cpu.md#the-second-attempt), to relieve the primary.

SQLite does not checksum its pages, so a flipped byte in a body would load as a different token. Each entry therefore has its own CRC. A
folder that fails any check is moved aside whole and the server catches up from the others, since a copy with a hole in it cannot be
told from a complete one.

## Folds and long prompts

Two soaks each stopped all acks for up to a second, just after a wiped standby had fetched 38 MB. To make that happen sooner, we ran 800 phones
with prompts of 3 to 9 kB and wiped a standby four times. It showed something worse, with no fault at all: every 4.4 s, all acks stopped for a
quarter of a second. A fold rewrote every busy session whole, prompt and all, which came to 5 MB. Folds were also started by a count of
sessions, so a standby that was catching up made writes of 18 MB, and was twice unlisted at its first fold after being listed. We had sized
folds by the scenarios' prompts, which are 30 to 300 bytes.

| Option | Disk | Verdict |
| --- | --- | --- |
| Fold less often | The same | Each stall is as long |
| Fold only what is new, and write the whole session once it rests | Twice, always | Not built |
| Write a busy session's request once, and only its tokens at each fold; fold after 500 kB | Prompts twice | Chosen (dc88cb6) |

One run each, 200 s on an 8-core AMD EPYC virtual machine:

| | Before (1168323) | After |
| --- | --- | --- |
| Gaps of over 0.12 s in all acks | About 65, up to 0.36 s | 2, up to 0.15 s |
| Writes of over 0.3 s | Up to 0.77 s | None |
| The primary's peak memory | 247 MB | 176 MB |

## A row that no search finds

Log entries grew by a few bytes, so the test of random flipped bits met a new byte: the segment number in a session's row of the index. One flip there hid 1 session of 30, and another 11, with no report.
A row's checksum is read only when a search finds the row, and `quick_check` does not check the order of keys. The check now compares the count of all rows with that of the rows which their segments lead to.
My first query counted the join's rows, and missed a number that had become smaller, since a scan tests only its upper bound.
