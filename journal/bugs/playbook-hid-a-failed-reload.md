# The playbook succeeded while a withdrawn key still worked

State: fixed

Found by: a tester of the operator's tools

## How it showed

The identity provider withdrew a key, and answered the servers with 503 while the playbook ran. The playbook exited with 0, and tokens under that key were still let in.

## What caused it

The playbook reloaded the servers through `apply`, which reported only who had the edition.

## The fix

`apply` prints what any server reloaded only in part. The playbook then runs `draftcell reload`, and fails if that does.

`apply` itself still exits with 0 once its edition is in force. A revocation during an outage of the provider has done its job, and an operator's script must be able to tell.

## Test

The last of `tests/ops/test_install.py`.

## Cost

The playbook reloads each server twice.
