# A gateway dials the addresses of its start for ever

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

`apply` gave the servers new URLs, and the old ones were switched off. The fleet's own URL still worked, but two of three requests to a gateway got 503, and `PUT /station` ended a running reply. An idle app that had used `connect` was stuck likewise.

## What caused it

A station was looked up once. A phone learns of new members only from a link that is open.

## The fix

Once a dial to every address that it knows has failed, a phone looks its cell up again, at most every 5 s. `connect` does that at the app's URL, in both clients. `chat` and the gateway use their URL or read their fleet file again, and keep the answer for later phones.
A reply that the cell was serving does not look, since it has the latest addresses, and a weak phone that leaves a tunnel needs its uplink for them.

| Option | Why not |
| --- | --- |
| Give a new phone the members that another has learnt | There may be no linked phone, and none knows the next station's. |
| Dial the fleet's URL as one more server | In a large fleet it seldom leads to one that holds the cell. |
| Look up on a timer | It is late just after an edit, and needless at all other times. |

## What it cost

While a cell is dark, each waiting newcomer makes one more handshake every 5 s. A Python app that gave the servers itself, to `Client` or to `move`, must still find the station again itself.

## The tests

`tests/client/test_new_addresses.py`, and the last in `clients/js/test/station.test.js`.
