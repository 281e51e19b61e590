# Before the first `apply`, a reload or a start deleted sessions unasked

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

A slip turned `retention_s = 900` into 15. `reload` exited with 0, and the saved replies expired. `apply` refuses the same edit. SIGHUP and a start took it too, and all three took a dropped cell.

## What caused it

The guard was in the command, and not in the server. A first `apply` also compared the edit with only one server's file.

## The fix

`server/own_file.py` stands before every use of a server's own file. A reload and `restart` refuse an edit that deletes. The data folder now keeps the last settings even before any `apply`. So a start takes all of the edit except what deletes, and `status` says so.
If a dropped cell's home has gone too, the server waits for an edition. A first `apply` compares with every server that answers.

## What lost

Refusing the start is simpler. But a slip in a shared file would then keep every cell dark after the next power cut. A `--deleting` flag for `reload` would not cover SIGHUP or a start.

## The tests

`tests/ops/test_unnamed_deletions.py`, with and without workers. One test in `tests/storage/test_expired_text.py` removed its cell by `reload`, and now uses `apply --deleting`.

## What it cost

Removing a cell or shortening `retention_s` now always needs `apply`. A folder of 0.5.0 that never had an edition does not say what it ran on, so its first start believes the file.
