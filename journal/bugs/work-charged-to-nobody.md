# A grammar's time and a quoted prompt were charged to nobody

State: fixed

Found by: the review of 0.3.0

## How it showed

- One phone asked again and again with a grammar whose first token takes a third of a second. Others fell from 80 to 11 tokens a second.
- One phone asked again and again with a prompt that quoted an earlier one. A folder grew by 739 kB a second, where an account pays for 40.

## What caused it

Only a grammar's compile was charged. Quoted blocks were all taken to be on disk already, but a request with no prefix holds its own prompt, and each file of sessions has its own copy of a block.
A resume, which writes its session again, paid only for the prompt and the tokens.

## The fix

A verdict says what its grammar took beyond 1 ms a token, also on a helper, and the primary charges that by the phone's name, so hanging up first does not help. That debt holds back only sessions that the verifier
must take in. Were it part of the debt for requests, a long reply with a slightly dear grammar could not resume after a change of link.

Quoted text is free only if it is the operator's, or will be stored by digest in the minute that already has it. A resume pays for its whole request.

## The tests

`tests/sim/test_charges.py`.

## What it cost

A conversation pays for its earlier turns again in each minute in which it goes on: 0.75 s of earnings for 30 kB, of the 5 s that a phone may be ahead.
