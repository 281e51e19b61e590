# A fleet's first `apply` exited with 3, though every server was waiting for it

State: fixed

Found by: a tester of the apps

## How it showed

Four servers were started with only their credentials, as the manual says. `apply` stored the settings, said that none answered, and exited with 3. They were serving seconds later.

## What caused it

A server opens no port until an edition lists it, and looks for one every 1 to 3 s. `apply` asked once, straight after its write.

## The fix

`apply` waits for silent servers that no earlier edition listed. It gives up 15 s after the last one started.

## What it cost

An `apply` that adds a server which is not running takes 15 s longer. A real model that takes longer than that to load still gives exit code 3, since a server that is loading cannot be told from one that is absent.

## The test

`test_a_first_apply_waits_for_the_servers_that_were_waiting_for_it` in `tests/ops/test_apply.py`.
