# A gateway kept the text of requests that had ended

State: partly fixed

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

## What is left

A tester found these on real processes. Only the first has a test that is expected to fail.

| What holds the text | For how long |
| --- | --- |
| A request with no route is left in a cycle by aiohttp | Until the full collection, so up to five minutes |
| So is one that aiohttp cannot parse | Likewise |
| An idle TLS connection, probably because its caller never answers the close | Up to 100 s |
| An upload that stops in the middle of its body, with no close, has no time limit | It was still there after 300 s. Its rider also counts as under way. |

## What it cost

An app that was idle for over 65 s makes a new handshake. The young collections take 3 to 4% of a full gateway's core.
