# Some of the operator's steps shut a server, or the operator, out

State: fixed

Found by: the review of 0.3.0

## How it showed

1. One server got a certificate of a new authority, together with that authority's `ca` file. `reload` exited with 0, and every caller then refused that server.
2. Once certificates had expired, `reload` could not connect, so it could not renew them.
3. Once the name `operator` was revoked, no command worked, and so no reload could take the entry out.
4. A fleet file with two servers at one address was accepted.
5. The manual said to change a port as in an upgrade. The other servers never learnt the new port, and left that one out.
6. The manual said to restart the servers when a new etcd had other URLs. Each restart left a cell dark until `recover`, since its record had gone with the old etcd and its primary could not hand over.
7. On etcd 3.4.16 with JWT, any change of users stopped failovers until the servers' tokens expired.

## The causes and fixes

1. The new certificate was tried only against the new `ca`. The old files now stand for everyone else's: the old `ca` must accept the new certificate, and the new `ca` the old one.
   If the old pair is already refused, any sound pair is taken.
2. `reload` now tries such a server again without checking dates. The authority and the name are still checked. An expired key may have been given away, so that call carries a token that allows only a reload.
   A server of the last release does not know that token, and needs SIGHUP.
3. The commands sign their tokens under a new name each time.
4. A start and a reload refuse such a file. Commands that use no addresses, such as `plan` and `token`, still take it.
5. The steps now end with a reload.
6. A reload now takes new URLs, certificates and logins for etcd, so each running primary writes its record again. A list with none of the old URLs counts as a break of the held connections, so nothing
   that was decided on the old ones is sent on the new. While the old etcd answers, the new URLs must lead to the same cluster.
7. A token was given up only on two known phrases, and that release uses a third. Now any refusal with no other known cause gives it up.

## The test

`tests/ops/test_lockouts.py`, which also follows the manual's steps for a port and for a new etcd with phones running, and `tests/storage/test_reaching_etcd.py`.
etcd 3.4.16 itself was not run: a stand-in gives its words.

## What it cost

A change of authority takes three reloads, as the manual always advised. A token that a command made can be revoked only by its own name, or by rotating the secret.
A reload that changes the URLs takes 2 s longer.

## What failed

The addresses were first checked whenever a fleet file was read. That refused files with which `plan` and `token` had worked.
