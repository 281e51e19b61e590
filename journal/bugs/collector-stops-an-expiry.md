# The garbage collector could stop a server during an expiry

State: fixed

Found by: `chaos`, seed 60000969 at aad194d1 and seed 60001238 at 2957aeba, both of the fleet `hub`

## How it showed

`Table.meet` raised `KeyError`, which stops a server. Nothing is lost by that, but its cells fail over.

## What causes it

The table keeps archived sessions in a `WeakValueDictionary`, and copied it with `dict(...)`. That lists the keys and then looks each one up. A collection in between frees a session that only dead seats referred to.
Both seeds are hubs, where a dead worker leaves much garbage. When the collector runs depends on all that the process did before, so a replay need not show it.

## The fix

It copies `items()`, which holds each value while it yields it.

## The test

The last in `tests/replication/test_lines.py` frees the session from inside its key's hash.
