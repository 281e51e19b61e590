# One rider held up a gateway's others, and pushed their responses out

State: fixed

Found by: a tester of the riders' gateway

## How it showed

One rider sent 30 chats of 461 short turns, and another's saved reply took 45 s. 400 bodies of hers took 800 MiB. Her 70 responses, each with a megabyte of `metadata`, pushed out every other rider's.

## What caused it

Her limit of nine requests applied at her phone, after her body had been read and rendered. All short bodies shared one thread, and a body was short by its bytes, though a chat is rendered once for each turn. The memory dropped its oldest entry, whoever owned it.

## The fix

- A request takes a place in her line before its body is read. She has 32 requests at most on all routes, and each counts until its answer has been sent.
- Her bodies are read one at a time, and her turn lasts until the job ends. A lock that ended with the request would let her hang up and send another.
- A station's gateway has four threads for short bodies and four for long. A body with over 64 objects is long.
- A full memory takes the oldest entry of the caller who holds most.

Taking riders in turn on one thread was not built: the next rider would still wait for a whole job, and one job can take many seconds. A fixed share of memory for each rider would refuse a lone one who fits.

## The test

`tests/gateway/test_fair_shares.py`. Each case fails without the fix.

## What it cost

Four riders who together send costly bodies of one size can still delay others of that size. Threads share the interpreter, so a costly body slows the rest.
