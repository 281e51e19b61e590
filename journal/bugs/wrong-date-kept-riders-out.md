# A primary with a wrong date kept every new rider out

State: fixed

Found by: a tester of the core, at 62173ff9. 8abbf692 has it too.

## How it showed

Tokens lasted 15 minutes, and the primary's date jumped an hour ahead. Running replies went on, but a new rider had neither a token nor an error after 25 s.

## What caused it

The primary judges every token itself, relayed ones too, and its denials only raised a concern.

## The fix

A server that keeps denying phones reads the dates of its neighbours' admin ports. If most differ from its own by over a minute, it says so and leaves its cells to them, as it does when it cannot take an edition.
The test then showed that a rider could give up first, since the primary's denials reached it through every relay. Those no longer count as the relays' own.
A tester of the fix stopped one of two standbys, and the server took its cell back on the tie. Its last finding now stands until a majority overturns it.
Trusting a relay's judgement would let a standby whose date is behind admit expired tokens. Handing over on denials alone would let any stranger move a cell.

## What it cost

One call to each neighbour every 3 s, while phones are being denied. It needs two other servers to answer.

## The test

`tests/ops/test_dates.py`.
