# etcd's `--host-whitelist` was reported as a proxy

State: fixed

Found by: a tester of the apps

## How it showed

With a list that lacked the name in `records.etcd`, servers said that an HTTP proxy answered there.

## What caused it

etcd answers 421 to every request under such a name, also to the three that test for a proxy. Any unexpected answers counted as a proxy's.

## The fix

A 421 is now among the answers of an etcd that is set up wrongly, and the message names the flag. The URL is still refused.

## What it cost

Nothing.

## The test

`test_an_etcd_that_does_not_know_its_host_name_is_not_called_a_proxy` in `tests/storage/test_proxied_etcd.py`, on a real etcd.
