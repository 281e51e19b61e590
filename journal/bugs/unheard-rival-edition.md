# A returning home never heard of a rival edition's revocation

State: fixed

Found by: a tester of access and the operator's tools, at a80451e8

## How it showed

One desk revoked a name in the store while the servers were off. Another revoked a second name on two servers while etcd was down. The home returned with the store's edition, and still served the second name 45 s later. `status` exited with 0.

## What caused it

Servers and `status` compared only the editions' numbers, and both were 2.

## The fix

Servers tell each other the whole id. One that hears of an id that it has not had asks its keeper, which knows each edition's past. If that is a rival, the keeper fetches it, and its denials are obeyed too.
It asks again for as long as it hears that server, and holds requests only for the first try, since two rivals that could not reach each other's admin ports would otherwise both stop serving. `status` exits with 3.

The first fix compared ids only where the numbers were equal, so a rival with a lower number passed for an earlier edition. It also gave up after eight tries.

## The tests

`test_a_returning_home_obeys_the_denials_of_its_standbys_rival_edition` in `tests/ops/test_missed_editions.py`.

## What it cost

Nine more bytes as a link opens. A server that has restarted holds requests for one call to its keeper when it first meets one that is behind. Neither wait was measured.
