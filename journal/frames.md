# Frames in place of SQLite

## The problem

[SQLite was chosen](storage.md) so that we would not have to handle torn tails, compaction or an atomic switch between files. By 6b1ba53 we handled all three anyway.
SQLite checks no page, drops its log silently from the first bad frame, and maps a file whose truncation kills the process. So the folder parsed SQLite's log, read it back
after every write, kept sums of ids to catch an index that lied, and salvaged by writing every session again. That was 2,457 lines, and four faults were left:

- One bad bit in SQLite's header cost every session on that disk.
- A file that was cut during a call crashed the server.
- A damaged folder on a full disk could not start.
- Any program with a read transaction open stopped expired text from being deleted.

## A well-kept store first

The needs are unusual. Deleted text must leave the files, damage must be found, and what is beside the damage must be read in place.

| Store | Deleted text | A flipped bit | A cut file |
| --- | --- | --- | --- |
| LMDB, by `lmdb` 3.1.0 | After 2,000 of 4,000 values were deleted, the file had 3,803 copies of them | Of 300 random flips, 50 gave wrong data with no error, 2 an error, and 248 hit nothing | SIGBUS in 20 cuts of 20 |
| SQLite (6b1ba53) | [Only by dropping whole tables](resting-sessions.md) | Found by our own checksums | SIGBUS, if it is the log's index |

With LMDB we would have written the same machinery again. That trial was twenty lines and is not kept. RocksDB was not tried.

## The design

Each cell has a folder of files that are only appended to, except that a deleted frame is overwritten with zeros.

- **A frame** is delimited by a byte that is escaped inside it. A length and a magic number would be a little faster, but a reader that has lost its place must then search, and a rider
  can type a magic number. Damage can still make a delimiter inside a rider's text, so the checksum starts from the frame's place and a random part of the file's name.
- **The log** has a frame for each session of each write. The copy's standing is written twice when it has news.
- **A manifest** ends each compaction, in the log. It says how much of each file counts, and so is the one atomic step. If the log is damaged, a start ignores its limits and takes every sound frame.
- **The index** is in memory, at 24 bytes a session. Its file is read only at a start, and only if it has the checksum that the manifest gives. Otherwise the segment is read.
  The totals for each second come from the index, so the three calls that compared them with the log are gone.
- **A start writes nothing.** It is therefore also the salvage, the start on a full disk, and the look at a folder that may be another fleet's. Those were four pieces of code.
- **The writer process** keeps nothing between writes, and has a thread for each cell, so one cell's sync does not wait for another's. A write that is made again puts the same bytes in the same place,
  so the server no longer stops if that process dies. The process compares each file's inode, size and time around a write, and reads nothing.

Fields can be added with no new format. A standing's go by name, and a session's last ones are left out while they have their defaults.

## What it gains

These are from a shared 32-core virtual machine that was busy throughout, so only the comparisons count.

`python benchmarks/storage.py`, one run each, started together at a load average of about 50. The old version ran on after the new had finished, at 15 to 40.

| | CPU for a saved token, µs | Of that, on the loop | Median write, ms | Worst, ms | kB a write, with the socket's |
| --- | --- | --- | --- | --- | --- |
| Rush hour: 6b1ba53, and now | 15.9, 6.8 | 12.1, 4.0 | 2.1, 1.1 | 88, 55 | 33, 9 |
| Short replies | 38.0, 16.6 | 30.7, 10.5 | 4.3, 1.9 | 136, 90 | 45, 17 |
| Long prompts | 18.7, 7.9 | 13.3, 4.4 | 2.4, 1.1 | 209, 19 | 57, 19 |

Opening a million sessions with the page cache emptied, alternately at a load of 15, by a first form of `benchmarks/opening.py`:

| | Seconds | Memory | A search that finds nothing |
| --- | --- | --- | --- |
| 6b1ba53 | 0.53, 0.63, 0.62 | 8 MB | 148 to 226 µs |
| Now | 0.25, 0.27, 0.31 | 34 MB | 26 to 36 µs |

`python benchmarks/big_store.py 300000 200 10`, both at once at a load of 35. The newer one also has the new catch-up.

| | Resumed after three power cuts, s | Peak memory | A wiped disk is in step |
| --- | --- | --- | --- |
| 6b1ba53 | 1.9, 2.0, 2.0 | 135 MB | 57 s |
| Now | 1.6, 1.7, 1.9 | 127 MB | 48 s |

## Each choice by itself

| Choice | Result | Verdict |
| --- | --- | --- |
| Zeros after the log's end, so that most writes do not grow the file | A sync took 0.35 to 0.39 ms and not 0.45 to 0.62. With eight files at once it took 0.68 and not 1.4. | Kept |
| One frame for a whole write (c1e31a9) | One bit costs up to 64 sessions the rest of their replies | Replaced |
| On finding a key in one segment, search all of them with numpy (7ef7207) | 152 µs for a session, against 78. The wiped disk took 94 s beside the old version's 76. | Replaced |
| Keep a view of each segment's keys, to spare making one for each search | 42 µs, where it was 26 to 50 | Not kept |
| Totals in the log, as before (c1e31a9) | After one lost session they disagreed with the index at every start, until a compaction | Replaced |

## What went wrong

- Appends that waited in the same group as a compaction went into the new log that it began, so erased text outlived the old one. The test that compares every file's text with a plain table found it.
- The lab's `corrupt` fault, and the independent check's, damaged only files at the top of a folder. They would have gone on passing with nothing hit. Both now walk the cells' folders.
- The aim was 1,200 fewer lines, and the package came out about 530 smaller, before the code that gives old sessions their new meaning. Noticing and undoing what other programs do to the files needs as much as it did, and so does reading the old formats.

## What it costs

- Memory grows with what is retained.
- A torn last write makes the copy an old disk, since it looks just like damage.
- A change in place that lands within the same tick of the file clock as one of the server's own writes is no longer found at that write. In a log it is found within 5 s, when the log's checksum is compared.
  In a segment it is found when that session is read, or after the next start.
- Converting a million sessions took 62 s at a load of 29, nearly all of it CPU and spread thinly.

## The tests

All are in `tests/disk/`, where those of the SQLite folder's bugs have moved.

| Fault | File |
| --- | --- |
| Seeded flips and cuts in every kind of file, in one folder and in a real cell | `test_any_damage.py` |
| A bad, missing or unreadable log, segment or index; a slow backup | `test_damage.py` |
| Files deleted, replaced, cut or overwritten under a server, also during a write or a read | `test_disturbed_files.py`, `test_damaged_server.py` |
| A kill or an error at each step; a bad header in an old folder | `test_steps.py` |
| A full disk; a writer process that fails; a program that holds the files open | `test_full_disk.py`, `test_writer.py`, `test_folder.py` |

## On a quiet machine

Three alternating runs on 32 cores of an AMD EPYC. The host withheld CPU during the first pair; phones ran 3 ms late at p99 there, and 1 ms in the others.

| | 6b1ba53 | 55dc5ea |
| --- | --- | --- |
| Opening a million sessions (`benchmarks/opening.py`) | 1.75, 1.00, 1.08 s | 0.34, 0.30, 0.37 s |
| A search; memory | 176 to 311 µs; 11 MB | 32 to 35 µs; 35 MB |
| `rush-hour`, with every promise kept | 6,209; 6,266; 6,264 | 6,230; 6,272; 6,274 |
| CPU of that whole run, phones and shaper included | 198, 167, 168 s | 202, 173, 182 s |

## What a server does about each kind of damage

Each session has its own checksum, so damage costs that disk only the sessions that it hit, or that share a block of text which it hit. `status` and the log report it.

| What happens | What the server does |
| --- | --- |
| At a start, a log or a `sessions-*` file is damaged, cut short or missing | Keeps all that is sound, counts as an old disk, and catches up |
| One is cut, overwritten or found damaged while it runs | Saves the sessions that are in memory, and restarts |
| Files, or the folder, are deleted, moved or replaced while it runs | Writes the files that it has open again, and goes on. Files that were put in their place go to a folder named `corrupt-*`. |
| An index is damaged or missing | Rebuilds it at the next start |
| At a start, the disk has under 1 MiB free | Gives its copy to any recovery, and saves nothing until there is room |
| `lineage.json` is missing, damaged or old | Writes it again. It keeps the sessions if they are of the fleet's model. |

## The folder's files

| File | Holds |
| --- | --- |
| `cell-N/log-*`, `last-write` | The cell's running sessions, and where that log should end |
| `cell-N/sessions-*`, `index-*` | Finished and idle sessions, and where each lies. |
| `lineage.json`, `settings.json.gz`, `later-settings.json`, `erasures`, `candidates.json` | Which fleet it belongs to, the fleet's settings and erasures, and which servers could lately hold each cell |
| `format-3`, `entries.sqlite` | Only the format's number. A server refuses a higher one. |

The first start of 0.5.0 converts a folder of format 1 or 2. That needs room for a second copy, takes about 6 s for 100,000 sessions, and can be interrupted.
A session takes its prompt, 4 bytes a token and about 90 bytes more.
