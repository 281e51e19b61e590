# Storms of handshakes

## The problem

The first run on separate machines, with TLS and 800 phones, broke Resume 794 times and Fair 1,288 times. One standby was listed and
unlisted every 2.5 s for minutes, and a power cut took 11.4 s to resume.

The logs gave the cause. Listing a standby makes every phone open a spare link to it. A handshake cost the server 2.5 ms on its one
thread, so 800 of them held the loop for 2 s. The standby fell 0.3 s behind and was unlisted. The phones closed their spares, it caught
up and was listed, and so on. We had counted a handshake's cost to the phone's uplink, and never its cost to the server.

## Options

| Option | Result |
| --- | --- |
| No session tickets | 2.53 to 2.45 ms. Kept, but it is no cure. |
| A cheaper key exchange | 1.8 ms of the 2.5 was P-384, which that system's OpenSSL prefers. Our phones now offer P-256 ([reconnecting](reconnecting.md)). A server cannot count on it, since browsers choose their own. |
| Spread the spares over some seconds | Done in the client ([spare links](spare-links.md)). It does nothing for a power cut, when all must dial at once. |
| Handshakes on other threads | Not built. The transport library cannot adopt a connection that is already encrypted. |
| Pace the accepts | Chosen (7f2f0c3). |

The listening socket gives the loop at most 16 connections at a turn, so heartbeats and confirmations get in between. Pacing accepts alone
would not pace handshakes: a shaped phone's first bytes come long after its connection, and would arrive together. `TCP_DEFER_ACCEPT` holds
each connection in the kernel until they do. The first limit was 6, and a primary that was also running batches then took only 250 phones
a second.

## Results

Three servers, three etcd members and 800 phones on separate machines, with TLS, and the same faults each time:

| Code | Cores: each server, the phones | Slowest resume after a power cut | Broken promises |
| --- | --- | --- | --- |
| dd91611 | 2, 3 | 11.4 s | 2,082 |
| b0e38f3: paced, spread, P-256 | 2, 3 | 5.6 s | 5 |
| 44fa82c | 3, 6 | 2.2 s | 0 |

In the second run the phones' machine was 89% busy, and five phones were up to 0.22 s late. The third has two more changes, and larger
machines, so we cannot divide its gain among them. One change lets phones find a new primary when the power cut closed no link. The other
keeps a restarted server's phone port shut until it knows its role: about half of the phones had been spending their one affordable
handshake on a standby that started a moment before the primary.

## A second wrong guess

A server exits on any unexpected exception, which is right for the core. With TLS on, a connection that closed in mid-handshake reached
the same handler, so anyone could stop a server by connecting and hanging up. Faults that a library reports for one connection now never
stop the process.
