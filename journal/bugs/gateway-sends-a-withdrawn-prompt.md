# A gateway answered with a withdrawn system prompt or an old notice

State: fixed

Found by: the author of [the operator's rules](../operators-rules.md)

## How it showed

After the compulsory system prompt was withdrawn, one of a gateway's own phones that had lost its link sent it once more. A notice could be 2.5 s old. It could in fact be older, since it was fetched before the request queued for a phone.

## What caused it

A cell refuses a request that lacks its system prompt, and so teaches the gateway a new one. Nothing refuses a request for having an old one. A phone with no link had heard nothing, and that counted as no change.

## The fix

A request that has either text waits for a link that is up to date, and is written again if they have changed. It looks once more when it is admitted. A link keeps its order, so the news of any earlier change has come by then, and the caller has been sent nothing yet.

A round trip before every such request would close the same gap, but a gateway on a device would pay for it each time. The second look costs nothing unless something has changed.

## The test

`tests/gateway/test_withdrawn_texts.py`. All three cases fail without the fix.

## What it cost

A request that is written again after its admission counts twice against its rider's hour.

A request with an `Idempotency-Key` has only the first look, since the cell would give the same reply again. Its notice, like one that an app takes from a client library, [can still be 2.5 s old](old-notice-after-a-tunnel.md) if the primary's link falls silent just then.
