# Keeping resting sessions on disk

## The problem

At 860d88a every retained session was in memory, and a start replayed all of them. After a power cut, phones took 9 s to resume in
`big-store` and 5.3 s with 900,000 small sessions. Disk was 1.9 times the text, since a session that outlived one compaction had its
prompt written twice. Expired prompts could still be found with `grep`, in SQLite's free pages and in its write-ahead log.

[The first study](storage.md) still holds for running sessions: a log is right, and a row for each is 30 times the writing. This one
is about sessions at rest, which are written once and almost never read.

## Where to keep them

`python benchmarks/archive_rows.py` (db70200) holds both layouts. It adds sessions for 600 s, keeps 300 s of them, and then erases half.

| Prompts, and sessions a second | Layout | Disk over data | Written over data | Erased prompts that `grep` still finds |
| --- | --- | --- | --- | --- |
| 30 to 300 B, 1,000 | A row for each | 1.29 | 28.1 | 124 |
| | **Segment files and an index** | 1.17 | 7.1 | 0 |
| 1 to 3 kB, 200 | A row for each | 1.49 | 6.4 | 0 |
| | **Segment files and an index** | 1.04 | 1.7 | 0 |
| 16 kB, 100 | A row for each | 1.08 | 3.4 | 0 |
| | **Segment files and an index** | 1.01 | 1.1 | 0 |

The last column decided it. The rows had `secure_delete = ON` and an emptied write-ahead log, which was our first fix for the leak
(6891232), and it passed its test. But SQLite zeroes only the place that a row is in when it is deleted. When it rebalances a page,
it can leave a copy of a live row in the page's unused space. So no text is now ever deleted row by row. A segment is unlinked whole,
an erased session is overwritten where it lies, and each log is a table that only grows and is then dropped.

The index is keyed by segment first. An index by id alone dirties a random page for each session added or expired, which is most of
the 28 above. The price is 15 probes for a lookup, 28 µs with a million sessions.

Not built:

- **An index in memory**, at about 8 bytes a session. It would meet the figures, but a start would again grow with the store.
- **A log in plain files.** It would write less, but needs its own atomic step with the index. In one SQLite file, moving sessions out
  of the log and into the index is one transaction.
- **Compression.** Erasing one session would then rewrite its neighbours.

## Reads wait for the disk

The core reads the archive with a plain call. A callback would have split every ask, resume, merge and catch-up step in two, with the
state free to change in between. Reads have their own connection, so they never wait for a sync. A disk that hangs makes the server
look paused, which a cell already rides out.

Every new session must be shown not to be in the archive, on every copy. A fixed table of 262,144 slots holds the latest expiry of the
ids that hash to each, and spares about nine in ten of those reads at rush hour. It has nothing to load, so it helps only once what
was there at the start has expired.

A seat holds its session as an object, and may change it after it has been archived. Pinning would have touched every path that frees
a seat. The table keeps a weak reference instead, so a session has one object for as long as anything holds it.

## Cost

The first version cost 2.89 µs of CPU for each saved token, against 2.25 before (`benchmarks/storage.py`, both run at once). The slots
above, locks in memory (SQLite's `unix-excl`), and replacing a log at three times its first size and not two brought them level.
Zeroing dropped logs still writes a quarter more bytes, and a write that carries a compaction takes about 18 ms and not 10.

| CPU for a saved token, both run at once | 860d88a | Now |
| --- | --- | --- |
| Rush hour | 2.46 µs | 2.44 µs |
| Prompts of 4 kB | 3.75 µs | 2.87 µs |
| Replies of ten tokens, 380 sessions a second | 3.74 µs | 7.86 µs |

The last row is the price of an index: about 45 µs more for each session, or 2% of a core at that rate.

Two later measurements changed the code. A start checked sessions in the index's order, which is thousands of scattered reads on a cold
disk, so it now reads each segment from end to end first. And a million very small sessions took 1.32 times their data, until the
fields that a request leaves at their defaults were no longer stored.

## What went wrong

A test drives a copy and a plain dictionary with the same random changes and crashes. It found two faults at once.

- A session that was archived twice in quick succession left memory when the first write finished, and could not be found until the
  second did.
- The first entry of a new log listed every second's checksum, but left out those that had just become empty. After a crash, the old
  log's values for them came back.

The first figures were flattered. Simulated phones repeated one question, and links between servers send equal texts once. With
random prompts, each end of each link would have filled with 16 MB of them, so short ones are no longer kept. Random prompts also failed
two tests that had passed by luck. One was a fault in the checker. The other was in `flow`, which never timed a phone that joined a starved cell.

## A flipped bit in the write-ahead log

SQLite drops everything from the first bad frame on, and says nothing. Counting commits in a second file would cost a call for each
write, and after a power cut that file could be the older of the two. The start reads the frame headers itself instead. A power cut
can tear only the last commit, so two or more beyond what SQLite kept is damage. The rest of the data is kept, since it may be the
only copy. Segments lose nothing until the log has been copied out, so a rolled-back index never points at what is gone.

## What is left

A cell that loses every standby and its reserve still waits until a new one has all that is retained. Listing a standby that has only
the running sessions would end that wait, but a listed process would then no longer hold everything, and takeover rests on that.

## Measured

These are from a busy 32-core AMD EPYC virtual machine, with three real servers. Every token was checked. "Data" is a session's
prompt, 4 bytes a token, and its id, phone name and seed. Times run from the relaunch after a power cut until the last phone has a token.

| Run | Retained | All resumed | Peak memory | Disk over data | Over prompts and tokens alone |
| --- | --- | --- | --- | --- | --- |
| `draftcell bench big-store` | 57,000 sessions, 0.94 GB | 2.9 s | 135 + 75 MB | 1.03 | 1.03 |
| `draftcell bench many-sessions` | 1,089,000 of 173 bytes | 2.6 s | 113 + 47 MB | 1.26 | 1.42 |
| `python benchmarks/big_store.py 92000 16384 10` | 92,000, 1.5 GB | 1.6 to 2.5 s | 125 MB | 1.01 | 1.01 |
| `python benchmarks/big_store.py 1000000 200 10` | 1,000,000 of 240 bytes | 1.3 to 1.6 s | 105 MB | 1.18 | 1.32 |

The scenarios have 1,000 shaped phones. Their first tokens come about 1.2 s after the relaunch, and the rest of the time is the
handshakes of the weakest phones. Their memory is the server's and its front process's. The benchmark has 200 unshaped phones, makes
three cuts with the page cache emptied, and counts only the server process.

With the home server's disk wiped as well, phones resumed in 1.4 s or less. That server then took 34 s to fetch 1.5 GB, and 65 s to fetch a
million sessions. A cell that has lost every standby and its reserve waits that long.

`python benchmarks/storage.py` gives what saving costs each copy: 2.4 µs of CPU a token at rush hour, and 7.9 µs with replies of ten tokens.

`draftcell bench soak` kept every promise through 49 faults in 25 minutes. A data folder levelled at 44 MB from the 15th minute, besides
any files set aside as corrupt, and no server process passed 148 MB. Run for 18 minutes without its faults, the primary stayed at 110 to
114 MB and a standby at about 92 MB. Each front process grew steadily from 46 to 79 MB, while phones kept vanishing without closing their links.
Those links [are now closed](exceptions.md).
