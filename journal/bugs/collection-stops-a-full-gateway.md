# A full gateway's garbage collection stops its streams

State: open

Found by: the gateway's benchmark

## How it showed

With 1,000 streams, a full collection every five minutes stopped them for 1.2 s, or 2.4 s on a busy machine. With TLS, 1,000 streams take the whole core.

## What caused it

A collection walks some 600,000 live objects. It cannot be put off, since it is what frees erased text from a cycle that no test has found.

## The fix

None. [Three designs were tried](../station-gateway.md#why-it-was-undone). The next to try is a forked child that looks for garbage, so that the gateway stops only if there is some. It was not built: the one run that counted garbage in the ordinary way found 618 objects, so the child would have to tell a rider's text from any other.

## The test

`test_a_collection_does_not_walk_the_streams_that_are_alive` in `tests/gateway/test_cycles.py` is expected to fail.

## What it cost

Nothing.
