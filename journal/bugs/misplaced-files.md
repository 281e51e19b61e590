# Misplaced files shortened replies, and outlasted erasures

State: fixed

Found by: [the storms](../promise-checks.md#storms-on-the-rules-of-050), and reading the new data folder's code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two cells' folders changed places on one disk. After a power cut, a reply of 60 tokens had 1. | Nothing tied a file to its cell. A rider who moved has a stale copy in the old cell, and that cell's ranks were the higher. | Each file's name ends with its cell, and others' files are set aside (1633b34). Salting the checksums with the cell would have erased them instead. |
| `erase` exited with 0 while a log that had been copied in from a backup held the text, in 10 of 11 tries at a hub | A sweep skipped a cell with a write under way. Only the first worker deleted `corrupt-*`, perhaps too soon. | Busy cells are listed too, and every worker deletes (6471bc3) |
| The same, in 1 of 6 tries after that fix | The sweep's look went with other writes to the writer process, which lists nothing | A look always goes to the thread (d8f4d26). Then 26 of 26 tries were clean. |
| A server that missed an erasure kept the text in `corrupt-*` | Only the command purged | Every new erasure does (1633b34) |
| A folder with no log gave back an erased session, though it knew of the erasure | The start took it for empty | It erases whenever it holds a session (952cd9c) |

`tests/disk/test_mistaken_restores.py` has a test for each.
