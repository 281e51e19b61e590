# A rotation left large settings sealed under the removed secret

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

With 22,000 revoked names, every step of a rotation exited with 0, and a new server then could not open the settings. At any size, the removed secret opened them until the next edition.

## What caused it

The store held a whole copy for each secret, and two passed the limit. The server swallowed the error. It also looked at the store before it took its new secrets, and so was one step behind.

## The fix

The edition is sealed once under a random key, and only that key is sealed for each secret. A reload that changes the secrets seals at once, and under a new key if one was removed. So does a start that finds a secret which it lacks. If that fails, `status` says so and `reload` exits with 1.

## What lost

At first a server gave up when its write collided with another's, and `reload` exited with 1 in three runs of three on one core. It now tries three times.
A server also wanted a copy for each of its secrets. In the last step, those that still had the old secret would have put back what the others removed. It now needs only its signing secret's.

## The tests

`tests/settings/test_shelf.py`, which also opens a value of 0.5.0.

## What it cost

The stored value has a new field. A step of a rotation exits with 1 while the store is down.
