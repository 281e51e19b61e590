# A busy etcd caused logins, and a deleted list of candidates stayed deleted

State: fixed

Found by: a reader of the code, at 8abbf692

## How it showed

Tests showed both. etcd's "too many requests" led to a new login, which adds to its load. A data folder that was deleted under a running server was written again without `candidates.json`.

## What caused it

Any refusal with no known cause counted as an outdated token. The list was written only when it changed.

## The fix

That refusal is a known cause. The list is written again whenever the folder's stamp is looked after.

## The tests

A row of the first test in `tests/storage/test_reaching_etcd.py`, and the last test in `tests/ops/test_missed_editions.py`.

## What it cost

Nothing that was measured.
