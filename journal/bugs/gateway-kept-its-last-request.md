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

## What a tester then found

| What held the text | For how long | The fix |
| --- | --- | --- |
| A request with no route, which aiohttp left in a cycle | Up to five minutes | The gateway answers with the router's error, and never raises it |
| So was one that aiohttp could not parse | Likewise | The parser's error loses its traceback at once |
| An idle TLS connection, whose caller never answers the close | Up to 100 s | A connection keeps neither body nor answer once that is sent |
| An upload that stops, or is badly chunked | For ever, and its rider counted as under way | It gets 408 after 30 s with no byte |

A trial gave each body 60 s in all, and the close of TLS 5 s. The first would refuse a slow upload that is alive. The second would cut the end off a stream over HTTP/1.0, which only that close ends.

## What it cost

An app that was idle for over 65 s makes a new handshake. The young collections take 3 to 4% of a full gateway's core.
