# One dead name, silent address or wrong address kept servers apart

State: fixed

Found by: the review of 0.3.0

## How it showed

- A station went dark, and lookups of its name timed out after 10 s. Half a minute later no name resolved. A restarted server was not reached in 60 s, and the cell stayed stopped.
- When every lookup took 5 s, no dial ever succeeded.
- A name had an IPv6 address that a firewall dropped, and a good IPv4 one. A phone got no token.
- A server whose address for a peer led back to itself kept that link after the address was put right.

## What caused it

Each dial began a lookup in the loop's pool of a few threads. A dial gives up after 2 s and a lookup cannot be cancelled, so they piled up without end, and an answer that came late
was thrown away. etcd's client and the commands used such a pool too. Addresses were tried one after another. A greeting did not say whom it was for.

## The fix

- `net/names.py` runs one lookup at a time for each name, on its own thread. A late answer serves the next dial. A name's last answer is used if a fresh one takes over 0.1 s, or if the name
  server is silent. It is dropped if the name server says that the name is gone.
- `draftcell enforce` looked names up on its loop at a reload, so shares waited too. It now uses a thread.
- Each address has a head start of 0.25 s on the next.
- A greeting names the server that was dialled, and any other refuses it. `status` then says who answers at that address. A server of the last release neither sends nor checks that name.

## The test

`tests/net/test_lookups.py`, with a stand-in resolver, `tests/storage/test_reaching_etcd.py` and `tests/sim/test_wrong_address.py`.

## What it cost

One short-lived thread for each lookup. With a slow name server, the first dial after a name has moved goes to the old address.
