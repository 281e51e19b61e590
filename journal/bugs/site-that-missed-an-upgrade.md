# A site that missed an upgrade serves erased text

State: open

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

A home and its site disk were paused through the upgrade from 0.5.0, which exited with 1, and through an erasure, which exited with 3. They woke on 0.5.0, and gave the erased reply 70 s later. `status` exited with 3.
They hear of no revocation either.

## What causes it

The store and the other servers [shut out another release](../one-release-at-a-time.md). To the site that is a cut backhaul, so it serves alone, and no erasure reaches it.

## What was done

`erase` now says that a silent server erases the text once it is back on this release. No fix was built, so there is no cost to record. The site runs 0.5.0's code, so only a message in that release's terms could reach it, and servers keep no code for those.
Upgrading the site ends it. So does `erase --id` once the site answers, since the command calls its admin port. In one run with real servers of 0.5.0, that exited with 0, and left the text in no file.

## The test

The last of `tests/sim/test_other_release.py` is expected to fail.
