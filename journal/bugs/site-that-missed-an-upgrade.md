# A site that missed an upgrade serves erased text

State: fixed from the upgrade after 0.7.0 on; the rest is impossible

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

A home and its site disk were paused through the upgrade from 0.5.0, which exited with 1, and through an erasure, which exited with 3. They woke on 0.5.0, and gave the erased reply 70 s later. `status` exited with 3.
They hear of no revocation either.

## What causes it

The store and the other servers [shut out another release](../one-release-at-a-time.md). To the site that is a cut backhaul, so it serves alone, and no erasure reaches it.

## The fix

A site can tell this from a cut, since the upgraded servers keep calling it, and each greeting names its release. A server now stops serving a cell, and claims nothing, while both of these hold (`Node._left_behind`):

- a candidate of the cell has greeted it as a later release in the last 10 s;
- at most half of the candidates may still run its own release. One that is out of reach does not count for it, and a site disk is not counted at all.

`status` then says that the server needs the later release. The old process keeps its copy, and the erasure takes it after the upgrade.

The first form applied only to a site, and only if no other candidate answered. But a primary and any standby that miss an upgrade together serve on in just the same way. Counting candidates covers both, and is shorter.

Stopping for any later release was simpler, but one server that was upgraded by mistake would then stop every cell near it. The store's fence is no better a sign, since that one server writes it too.
The greeting lapses so that such a server, once it is gone, cannot stop a site in some later cut.

## What it cost

A server that is left behind serves nobody until it is upgraded. Before, it served on with no erasure and no revocation.

## What is left

The rule is in the old side's code, so it holds from the upgrade after 0.7.0 on. Nothing that a later release can send stops a site of 0.6.0 or earlier. Upgrade it, or run `erase --id` once it answers, since the command calls its admin port.
In one run with real servers of 0.5.0, that exited with 0, and left the text in no file.

A site that is also cut off hears no greeting, and serves as any cut-off site does. If most of a cell's candidates miss an upgrade, they go on serving too, since to them the others are the mistake. In each case `upgrade` and `erase` name the servers, and do not exit with 0.

## Why no fix is possible

A site of 0.6.0 runs code that has been released. Take one history in which its backhaul is cut, and one in which the fleet was upgraded and a rider erased. In both it reads nothing that it will accept from the store or another server, and in the first it must serve.
A later release could reach it only by passing for 0.6.0, which would put servers of two releases into one cell, or by holding the operator's credential for its admin port.
For a site of any release that is also cut off, the two histories are the same to the last byte.
If most of a cell's candidates have missed the upgrade, they see a few servers of a later release, and a store that those have fenced. They see just that if those few were upgraded by mistake, and must then serve.
So [the known issues](../../docs/known-issues.md) say to upgrade or stop each server that `upgrade` names.

## The tests

The last three of `tests/sim/test_other_release.py`.
In `tests/sim/test_open_retention.py`, the test in which most of a cell misses the upgrade is expected to fail.
