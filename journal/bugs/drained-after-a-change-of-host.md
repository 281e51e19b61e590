# A server stayed drained after a change of its host

State: fixed

Found by: a tester of the operator's tools

The manual says to drain a server, edit its host and apply, and that it then restarts by itself. Under `--listen`, which the playbook's unit gives, it never did, and so stayed drained. Its sockets needed no restart, and only a restart ended the drain.

Now any edition that changes a server's address restarts it. The second test of `tests/ops/test_moved_cells.py` shows it. It costs one restart of a server that has no work.
