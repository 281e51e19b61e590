# Credentials

## The problem

Any of 40 servers must recognise any rider, at once and while etcd is down. The token is sent in every cold reconnect, where the worst
phone has 250 bytes a second, and after a power cut a server checks a thousand of them on the thread that runs its batches.

## Options

Tokens kept in a database fail the first need. Client certificates add a certificate and a signature to the slow direction of every
handshake. Both were ruled out by reasoning. That left signed tokens, and the choice of signature.

`python benchmarks/credentials.py` (from 1937616), on one core of a 32-core Intel Xeon virtual machine, with PyJWT:

| Signature | Token | Upload at 250 bytes a second | Checking 1,000 |
| --- | --- | --- | --- |
| **HS256** | 136 bytes | 0.54 s | 21 ms |
| EdDSA | 179 bytes | 0.72 s | 119 ms |
| ES256 | 179 bytes | 0.72 s | 96 ms |
| RS256 | 435 bytes | 1.74 s | 53 ms |

HS256 was chosen before these were measured. It is the smallest and the quickest, and leaves one secret to hand out, but EdDSA would have
been affordable too.

What HS256 gives up is that every server can mint any token, so a stolen server compromises the fleet. Public keys would protect phone and
admin tokens, but not sessions: servers must trust each other to replicate, and any of them can fetch a moving rider's reply. JWT was
preferred to a shorter format of our own because an operator's backend can issue it with any library.

Each token names one audience, so a phone's cannot open the peer port and a scraper's cannot drain. At first there was no revocation list, since
it would be state that all servers must agree on. [Rotation](rotation.md) says what changed.

## The admin port without a secret

Loopback seemed safe, but every page in the operator's browser can reach it. A form could post to `/drain`, and a page whose name
resolves to 127.0.0.1 could read saved replies. Without a secret, commands therefore need an `Authorization` header, which a browser will
not add for another site, and `Host` must be loopback or a server's own name.

The live page keeps its token in the tab's session storage and sends it as a header. A cookie would have brought forged requests back, and
a token in the URL ends up in history.

## What testing found

The access log was off, so that no token could reach the log. But aiohttp logs a malformed request with the offending line, and a test
that sent a broken `Authorization` header found the whole token there. Those reports are now dropped. The same tests found that the admin
port kept a silent connection for an hour; it now sits behind the same gate as the other ports.

## Tokens that expire

"Tokens expire" was not true. A token with no `exp`, or one in milliseconds, was good for ever, and so was any link that stayed open.

- Closing a link as its token expires would cost a weak phone a handshake in mid-reply. So the token is checked again only when a reply
  starts, which is one comparison.
- A client takes a function, and not a `renew` call, since a denied handshake can take a weak phone 4 s and the function is asked first.
- Any denial during a failover ended the reply, even with a good spare link open. It now ends one only when nothing else could save it.
- Leeway is for `iat` and `nbf` only. A server whose clock is ahead expires tokens early, which renewal already covers.

Requiring `exp` of servers too broke the rolling upgrade, since the first release's servers sent none. I had assumed that the peer protocol
would change anyway. Accepting such tokens for ever would have left the hole open, and a setting would have been refused by the old servers
as an unknown key. A server now accepts them for a week after the fleet's first server was upgraded. Real servers of both releases, with TLS and
20 phones, were upgraded one at a time in both orders with no error.

## Origins

The admin port had been guarded against web pages, but not the WebSocket ports, which browsers let any page open. No page has a use for the
peer port. For the phone port with a secret, a required list would have broken every released web app and stopped nobody, since a page
needs a token and browsers add none by themselves. So the list is optional there, and without a secret the default is pages on loopback.

## The end of tokens with no expiry

A fleet of 0.1.0 now upgrades by stopping every server, so its servers' tokens are always refused. The lineage keeps its `upgraded_at` field, unused. A stamp's checksum covers
the encoded lineage, so without the field every stamp of format 2 would read as damaged, and in a fleet that had ever switched its model the server would then erase its sessions.
