# `upgrade` can give wrong advice

State: open

Found by: a tester of the operator's tools, at 44cbeef1

On real servers with etcd dead, it listed the servers to restart, and said to wait only 0.6 and 3.1 s later. `_hindrances` reads only the servers' concerns, which lag. It could read the store itself.

For a drained server of 0.5.0 with the old model, it says to run `switch-model`, which passes that server over. The missing step is `drain --undo`.

Time ran out, so nothing was tried, and there is no cost and no expected failure.
