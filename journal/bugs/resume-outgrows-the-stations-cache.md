# A reply that moved to a station with a small cache, or none, never went on, and shut that station

State: fixed

Found by: the check of the promises

## How it showed

A rider asked for up to 8,192 tokens of a model whose context was 512. She was out of reach for 13 s, and came out at a station with no verifier. Her reply never went on, and that station admitted nobody while she kept asking.
The same happened without lending, at a station whose own cache was 4,096 tokens where its neighbours' were 100,000.

## What caused it

A station with no verifier knew no context, so it wanted room for all 8,192 tokens. Without lending, a resume could only ever go to the station's own cache.
In both, a cell keeps its next room for a reply that resumes, and turns newcomers away to make it. No amount of that could have made enough.

## The fix

- A reply's room is counted by the context of its own engine, as [a new request's is](../reading-requests.md).
- A reply that could never fit at home resumes on any verifier of its engine that the cell polls, which without lending is a standby. Another standby counts as its room for a loss.
- One that no cache in reach could hold waits, and nobody is turned away for it. It gets no error, since a new primary may not yet have heard from the large verifier, and the rider may move on.

## What it cost

Without lending, a standby may check a neighbour's reply, as it already does one of another engine.

## The tests

`tests/sim/test_resuming_at_small_caches.py`.
