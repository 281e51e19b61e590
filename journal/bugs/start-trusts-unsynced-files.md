# A start trusted files that had never been synced

State: fixed

Found by: a tester of disks, on real servers whose unsynced writes were dropped by a preloaded library. It was not shown on real ext4.

## How it showed

All three disks filled, and `erase` overwrote one rider's text in place. The operator stopped the servers, made room and started them. After a power cut a few seconds later, 10 of 13 replies of other riders were lost.

## What caused it

A compaction that fails leaves the archive's files with tails that were written and never synced. A start that finds its logs sound ignores those. But the zeros of the erasure make the log look damaged, so the start takes every sound frame of every file, and reads them from the kernel's cache.
Its first compaction found those replies archived already, wrote nothing to that file, and so did not sync it. It then deleted the log, which had their only synced copy.

## The fix

A cell's first write syncs every file that the start adopted, and their folders, before its manifest (`disk/cell_files.py`). Nothing is confirmed or deleted before that write.

I looked for every other place where a start takes what it reads for saved.

| Place | What could happen | Now |
| --- | --- | --- |
| A tail whose sync had failed | Linux takes such pages for clean, so another sync writes nothing. A first fix that only synced would have lost these. | Whatever no manifest or note vouches for is written again first |
| An older log, when the first write begins a new one | Its last write, made just before a kill, was counted and not synced | Synced with the rest |
| A folder that was put back from a backup | Nothing in it is synced, nor its name. New tokens were confirmed in files that a power cut could take away. | The same |
| The small files at the top: erasures, the edition, the stamp, the format's marker | A kill between a write or a rename and its sync left one that the next start took for saved | Synced at the start, before any conversion (`sync_found`) |
| Zeros in place, and deletions on a full disk | Nothing. They sync the logs and segments first, or delete only what has expired. | As before |

The cell's files are not synced at the start itself, since a full or failing disk must still give what it holds. For the same reason a small file whose sync fails does not stop the start.

## What it cost

A cell's first write syncs all of its files side by side, where it synced up to three. After the loss of every manifest it writes the whole archive again. The start has just read all of it in that case.

## The test

`tests/disk/test_adopted_files.py`. The tester's case now loses none of 13.
