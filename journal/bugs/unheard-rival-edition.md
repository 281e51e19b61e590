# A returning home never heard of a rival edition's revocation

State: partly fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

One desk revoked a name in the store while the servers were off. Another revoked a second name on two servers while etcd was down. The home returned with the store's edition, and still served the second name 45 s later. `status` exited with 0.

## What caused it

Servers and `status` compared only the editions' numbers, and both were 2.

## The fix

Servers tell each other the whole id. One that hears of another edition of its own number fetches it, and obeys its denials too. It asks eight times, and holds requests only for the first, since two rivals that could not reach each other's admin ports would otherwise both stop serving. `status` exits with 3.

A rival with a lower number is still not fetched. It looks like an ordinary older edition, as the links do not know an edition's past. `status` exits with 3 then, and the next `apply` names both editions.

## The tests

`tests/ops/test_missed_editions.py`, where the lower number is an expected failure.

## What it cost

Nine more bytes as a link opens. The wait for a rival was not measured.
