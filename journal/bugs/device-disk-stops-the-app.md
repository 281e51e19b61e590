# A forked worker hung, and a stalled disk froze every reply in the app

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

A Python app had one reply and forked. The worker hung at its first request. With the device's file system frozen for 12 s, one client's request stopped another client's reply.
A client in a thread failed once `main` had returned.

## What caused it

One pool of one thread did all reads and writes, and the event loop waited for each read. A forked child has the pool and not its thread, and a pool takes no work once `main` has returned.
Node.js wrote on its event loop, so a stalled disk stopped it too.

## The fix

A read has its own thread, and calls back. It applies this process's unwritten changes to what it finds, so it waits for no write. A folder's writer is a plain thread that runs while there is work, and a forked child begins with none.
Node.js does the same through `fs.promises`, and writes what is left when the process exits.

A request that may have a record waits for the read, up to its patience. Going on without it could show another text.

## The tests

Those on forks and stalls in `tests/client/test_places.py` and `clients/js/test/storage.test.js`. With the file system frozen, the longest wait for a token was 0.3 s.
The tester's script now ends before the thaw, so its unmount can meet the delayed writes and fail, after the wait has been judged. A second reader's eight runs of it all passed, with waits of 0.3 to 0.4 s. With a wait for those writes before the unmount, it passes too, and still fails at efa200ca, with 11.8 s.

## What it cost

A process whose disk has stalled still waits for it at its exit. The lock needs `flock`, which Windows lacks.
