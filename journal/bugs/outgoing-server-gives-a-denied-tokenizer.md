# A server with the outgoing model gave a tokenizer that its cell denied

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

During `switch-model` to another tokenizer, two of three servers kept the old model for one long reply. Every new client that began at their URLs was denied, for the last 41 s of the run.

## What caused it

A server publishes only its own model's files, and the cell had stopped giving that model.

## The fix

That of [the dead pilot server](dead-pilot-server-denies-newcomers.md). The same run then denied nobody, and served 63, 70 and 71 new clients through the three URLs.

## What it cost

The same as that fix.

## The tests

Those of that fix.
