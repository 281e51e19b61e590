# A gateway kept the text of requests that had ended

State: fixed

Found by: the author of [the gateway's third attempt at 1,000 streams](../station-gateway.md#the-third-attempt)

## How it showed

Only in the code, and then in tests. A gateway promises to let go of erased text within about a minute, and four things could hold it for longer.

| What held it | For how long |
| --- | --- |
| A connection that was kept alive holds its last request, with the body and the reply | An hour, which is aiohttp's default |
| A body reader kept its last job, with the prompt | Until the next body, so for ever on an idle gateway |
| A request that failed was in a cycle with its error | Five minutes at a station. Any other gateway had no timed collection. |
| A chat template with a macro leaves its messages in a cycle | Likewise |

## What caused it

The tests of forgetting search only this package's objects, and only those that live. They could see neither into aiohttp or a future, nor into garbage.

## The fix

An idle connection is closed after 65 s, and a reader keeps only unfinished jobs. No object keeps an error that it raises. Every gateway runs young collections between readings.

## The tests

`tests/gateway/test_cycles.py`.

## What it cost

An app that was idle for over 65 s makes a new handshake. The young collections take 3 to 4% of a full gateway's core.
