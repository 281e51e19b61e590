# A hub's new worker used files that a reload had refused

State: fixed

Found by: a tester of the guards, at 8abbf692

## How it showed

A hub's secret was written over, and `reload` refused it. A worker was then killed. Its replacement denied good tokens, and took admin tokens of the refused secret. With a damaged certificate, the whole hub exited.

## What caused it

A worker was told the settings in force, but read the files that they name from the disk. That also held for etcd's certificate and password, and for the identity provider's keys.
It also looked for its own server in those settings, so it could not start once that server had left the fleet file.

## The fix

- The parent keeps the bytes of the credentials that it accepted (`server/hub/accepted.py`), and a new worker loads those. A reload is refused if they change while it runs.
- Workers tell the parent of each set of the provider's keys that they use. A new worker gets the latest.
- A worker finds its own name, ports and model in the settings of the server's start.
- A reload used to be refused while any worker was starting, and failed if the first one hung. So one sick worker kept a revocation from all. It now goes to the workers that run, and one that is still starting after 3 s starts afresh.

A new worker still indexes the `corpus` from its file. If that is bad, it makes no guesses and `status` says so. No reply changes.

## What it cost

Nothing was measured. A reload can prolong a slow worker's start by one start.

## What lost

Copies in the data folder would put secrets into its backups. Passing bytes to each reader would not do for keys, which OpenSSL takes only by a file's name, so all get the names of files in memory.

## The test

`tests/ops/test_new_workers.py`. `tests/ops/test_on_hubs.py` runs nine of the operator's tests again with workers.
