# Starting from one URL

## The problem

An app had to be given its cell's number, three addresses and the model's name, and had to get the tokenizer from somewhere else. Any change to the fleet outdated every app.
A server could name only its own host and port, so behind nginx a resume took up to 5.9 s. No server could listen on IPv6.

## Asking for a station

Only the last of these was built (1830bb1). The others lost on paper.

| Option | Why not, or why |
| --- | --- |
| Public JSON over HTTP | It shows anybody the fleet's addresses, model and drafter. |
| The same with a bearer token | A browser sends a preflight first, which is a second request on a thin uplink. The front would need its own copy of the secrets and keys. |
| A service of its own, or the admin port | One more thing to keep alive, or a port that phones must never reach. |
| **`Find` on a WebSocket to any phone port** | It passes through the same limits on strangers, origins, token check and proxy rule as `Hello`. It took 12 to 27 ms on loopback with TLS. |

It costs a handshake before the first link, which is about 3 s for the weakest phone. Going on with the same link would save that only when the URL happens to lead to the right cell.

A hub's cells share a name. A rider's sessions are in one cell, so the choice cannot follow the load: a reloaded page would lose its reply. It is the cell with the highest hash of its id and the rider's name.
Of 2,000 riders, each of four cells got 450 to 550, and a fifth cell took riders only for itself.

Shared texts still come on the link, where they are kept up to date.

## The files

SmolLM2's text is 0.2 MB zipped for a browser that only chats, and 0.6 MB for Python. A small drafter is 135 MB. A file is named by its SHA-256, which only `Found` tells.
So a download needs no token or preflight, any cache may keep it, and a client can check what it got.

- **Over the link** would put megabytes in front of acks, and through the server's loop.
- **The WebSocket library's own HTTP answer** takes a whole body at once, so each slow phone would hold a copy.
- **aiohttp in the front** worked, and was my first version. But an existing test keeps that library out of the front's start, which phones wait for after a power cut. I rewrote it before committing.
- **Chosen:** the front reads a request's first line, and streams the file in 32 kB pieces, which all downloads take by turns at one rate.

`benchmarks/downloads.py` has 200 TLS downloads beside one rider. These are two runs each, on 32 cores at a load of about 50:

| | Sent, Mbit/s | The front's CPU | The rider's wait at p99, ms |
| --- | --- | --- | --- |
| No downloads (four runs) | | 1% to 2% | 45 to 80 |
| `download_mbit_s = 100` | 93; 95 | 19%; 18% | 54; 48 |
| No limit | 5,246; 4,184 | 94%; 88% | 55; 48 |

I expected the limit to be what protects acks. On loopback the small pieces are enough. The limit stays for the front's CPU, and for a radio's downlink, which this does not model.

The port opens before the files are read and hashed, so a resume never waits for them. Preparing SmolLM2's text adds 0.14 s of CPU to a server's start.

A plug-in's text is not published, and a client never loads a plug-in because a server names one.

## Addresses

A server's `url` replaces its host and port in all that phones are told. A proxy works without it too, if the app lists the proxy's addresses ([the bug](bugs/token-sent-unencrypted.md)).

With IPv6, one machine has a whole /64, and could have passed for any number of strangers. So a /64 counts as one address. The enforcer still shapes only IPv4.
