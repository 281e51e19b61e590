# Three commands exited with 0 with their job undone

State: fixed

Found by: a tester of the operator's tools

| Command | How it showed | Now |
| --- | --- | --- |
| `recover --without West`, for `west` | "Nothing to recover", while the cell stayed in doubt | It exits with 1 if it was given an unknown name and a cell still waits. An unknown name alone is allowed, since a server that has left the file may still be awaited. |
| `restart` | It took a running server behind "No route to host" for dead. With every server dead it also gave 0. | Only a refused connection shows that a server is dead, and any other silence gives 3. It gives 1 if a cell stays unserved for 5 s at the end. |
| `reload`, with etcd down and an old file | It never asked a server that a later edition had added | If a server has a later edition, it reads that, and reloads the rest |

`tests/ops/test_unfinished_jobs.py` shows each. `restart` now exits with 3 if it passes over a machine that is switched off, unless that is named in `--without`.
