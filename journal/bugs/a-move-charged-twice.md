# A rider with a very long prompt waited 5.6 s for each move

State: fixed

Found by: the third tester of the clients

## How it showed

A rider with a prompt of 130 kB changed between two cells of one server after each second of tokens. From the third move on, each took 5.6 s, with "this phone is asking too often".

## What caused it

The phone's account was charged for storing the session when it came from the old cell, and again when it got its seat. Each charge was 3.3 s of earnings, and a debt holds up the next resume.

## The fix

The seat is free of that charge if the move has just paid it. A move that gets no seat still pays.

## The test

`test_a_move_is_charged_once_for_storing_its_session` in `tests/sim/test_trains.py` reads the account.

## What it cost

A phone that does nothing but move can do so twice as often as before. One that moves without pause still waits for its single charge.
