# Commands wrote to an empty etcd at a member's address, and servers would not start beside it

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

The first of three etcd machines came back as an empty cluster of its own. An erasure and a revocation went there and were lost, with exit code 3. After a power cut no server started, although the other two members had their quorum.
`erase` could also exit with 0 while a server that its file lacked still had the text.

## What caused it

Commands took the first answer from any endpoint. Servers demanded that all endpoints agree.

## The fix

`records/identity.py` has one rule for both. A cluster that holds a fleet counts if most endpoints lead to it, or no other answers. Otherwise a server goes by its folder's stamp. An empty cluster never outvotes another, nor speaks for a silent majority.
Every command's store, and the one from which a server reads its settings, then takes answers only from that cluster. A server that cannot start takes no edition from another fleet's store.
`erase` does not count a store that no server has used, and adds the servers of any later edition that it meets.

## The tests

`tests/ops/test_stray_etcd.py`, with real etcd.

## What it cost

A command first asks every member, and so waits 0.15 s for one that hangs. `status` does not name the stray, as it does not name a dead member.
