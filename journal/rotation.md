# Rotating secrets and certificates

## The problem

A new secret meant stopping every server, and `reload` said "reloaded" while it kept the old certificate. It compared file names.

## Options

| For | Chosen | Not chosen, and why |
| --- | --- | --- |
| Several secrets | A list of other files, which are accepted but not signed with | Several lines in one file: `openssl rand -base64 64` writes one secret on two lines, which would have become two. A key id in each token: bytes in every weak phone's handshake, to save a 20 µs check. |
| Revoking | Names in the fleet file | A list in etcd: tokens must be checked while it is down. The fleet file is already on every server. |
| A new certificate | Swap the context in aiofastnet's listener, which is a private field | Loading into the old context: OpenSSL keeps one certificate for each kind of key, so the old one would outlive a change from EC to RSA. Listening afresh: it cuts handshakes under way. |
| Links opened with a retired secret | They finish their replies, and start no more | Closing them: a whole cell's handshakes at once, in mid-reply |

These were settled by reasoning and by reading the libraries. The private field is why aiofastnet has an upper bound. The tests pass
with 1.1.0 and 1.2.0, and one changes the kind of key.

## A reload must not plant a fault

Open links hide bad credentials until the next failover. So a reload is refused if it skips a step of the rotation, or if a handshake with
itself, in memory, fails.

That was not enough. The first run of `benchmarks/rotation.py` changed the authority without telling etcd. Every reload succeeded and
goodput never moved. Then it killed the primary, and no phone got a token in the next 12 s. A reload now tries etcd with the old
credentials and the new, and is refused if only the old work. An etcd that is down does not block it.

## Result

800 phones without drafters, TLS and etcd, 12 s for each step, one run on a busy 32-core machine:

| Step | Tokens/s | Longest wait, s | Slowest first token, s |
| --- | --- | --- | --- |
| Nothing | 2,133 | 0.45 | 0.43 |
| Accept the new secret | 2,139 | 0.44 | 0.44 |
| Sign with it | 2,139 | 0.43 | 0.43 |
| Drop the old secret | 2,139 | 0.54 | 1.04 |
| Add an authority | 2,144 | 0.43 | 0.90 |
| Replace the certificate | 2,139 | 0.43 | 0.43 |
| Kill the primary | 2,112 | 0.72 | 0.96 |

The slower first tokens are phones whose links had the old secret, dialling once more as they next ask.

## TLS by default

The manual used to warn that tokens travel in the clear without `[tls]`. A server cannot make a certificate that phones would trust, but it can
refuse to start. It now does so beyond loopback, unless the fleet file says that the network is encrypted.
