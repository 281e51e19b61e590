# A request that was under way could use a session that was about to be dropped

State: fixed

Found by: a review of the code at 8abbf692

## How it showed

Only by reading. When a primary learns that some copies are too old or too short, it drops them once a write is confirmed, and takes no request meanwhile. But that was checked only as a request arrived.
One that was being vetted, tokenized or fetched went on, and so did an answer to another cell.

## The fix

`SessionManager.ready` is checked wherever a session is used.

## What it cost

Such a request waits for that one write, and a move whose answer comes just then is fetched again. Neither was timed.

## The test

`tests/sim/test_closing.py` closes the gate just before each step.

## What was guessed wrong

Seed 77000058 of `chaos --only sited` was put down to this, and still failed after the fix. A trace showed no fault in the servers. A phone with 101 tokens waited through a doubt, and repeated its resume every 6.5 s.
The cell's copy of 96 tokens expired, and the missing server then brought back its 111, as is promised for a phone that goes on asking.
The judge called a session gone if no request had come for 3 s, although the server was trying the held one again and saying so. It now counts a `Wait` as a sign that the phone still asks.

## A second reading

It stands. Replayed at 8abbf692, the seed has resumes at 42.9 and 49.4 s, and a `Wait` for that ticket about each second until 54.1 s. The judge called the reply revived at 55.0 s.
With only the judge changed, that release passes the seed. A `Wait` now counts only for the session of its own ticket.
