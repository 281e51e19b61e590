# A log that nobody read stopped a server

State: fixed

Found by: the review of 0.3.0

## How it showed

A server's standard error was a pipe whose collector had stopped reading. The next line, which a failover always has, blocked the loop, and the cell stood still until the pipe was read again.
Separately, a server that was started with standard input closed aborted as it exited.

## What caused it

Logging wrote from the loop's own thread. With a stream closed, the event loop took descriptor 0 for itself, and libuv aborts when it is asked to close one below 3. With standard error closed, a socket could have been given the log.

## The fix

`streams.py` replaces `sys.stderr` with a queue that a thread empties, in every long-running process. So warnings and tracebacks are covered as well as the log. It holds 10,000 lines, drops the rest, and says how many once it can.
A process that ends, crashes or restarts itself waits 2 s at most for its last lines. The command opens `/dev/null` in place of any closed stream before it does anything else.

## The tests

`tests/ops/test_standard_streams.py`. With the log unread and a server killed, the longest wait was 0.3 s.

## What it cost

A server that is killed can lose the lines of its last few milliseconds.

## What was tried, and what is left

The standard library's `QueueHandler` covers only logging. Its listener also writes through `sys.stderr`, whose lock it then holds, so a warning on the loop or the exit would wait after all.
Making the descriptor non-blocking would change it for every process that shares it, and does nothing for a file on a stalled disk.

`--history` is still written from the loop: it is for the checker, which needs every line of a killed server.

## Native code

A model's libraries and a plug-in's children write to descriptors 1 and 2 themselves, and could still block. Before a server loads any model but the stand-in, it now puts a pipe in the place of each.
A small process empties that into the same kind of queue, and ends after its last writer. The server's own lines still go straight out.

A thread of our own would lose the last words of an abort, and could not run while the writer holds the GIL. Opening the stream again as non-blocking works for a pipe, but not for the socket that systemd gives.

That costs two idle processes, whose memory I did not measure. A supervisor that kills them along with an aborted server can lose its last words. The tests are in `tests/ops/test_native_writes.py`.
