# A device's record of its replies let another text pass

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

The engine was served with `exact = false`. A rider asked a question again, and tokens that she had been shown changed with no error:

- Her app had been killed after 30 tokens, and the reply's cell was dead. The request started over at another station.
- Two apps shared her folder. One had asked and cancelled, and the other then had the whole reply at another station.
- In JavaScript, one write to a full storage had failed.

Two processes that wrote at once could also lose a record.

## What caused it

The record was written at the first token and at the end, and did not say which of the two it was. So a hash of one token passed for a hash of all.
A client read a request's record only once, and every writer overwrote it. JavaScript let go of its storage after a failed write. Nothing locked the file.

## The fix

[A record is opened and closed](../open-and-closed-records.md), and the run that opened it last owns it. Each ask reads it afresh. A request starts over only if its record is closed, or if the same exact engine makes both replies.
A change that could not be written goes with the next one. Folders have a lock, and a browser makes each change again after half a second.

A tester of that fix found that the run which opened a record last need not have been shown most. A second live app took the seat, cancelled, and closed the record at five tokens, while the first took its seat back and read 80. At a later start-over, 40 of those changed with no error.
So a run now opens the record again each time that it is admitted again, and does not close it until an ack has come since. That is one more write to the device at each failover.
The next tester suspended an app through a handover. It woke to an old admission in its socket, opened the record, and closed it at 23 of the 90 tokens that another had shown. So a record of the same session and cell now never gets shorter.

## The tests

`tests/vectors/places.json`, which both clients run, the one on a killed app in `tests/sim/test_restarted_apps.py`, and the later tests in `tests/client/test_places.py` and `clients/js/test/storage.test.js`.

## What it cost

A reply is three writes to the device, where it was two. `Admit` has one more field.
A killed app whose reply's cell stays dead gets `ContradictionError` for that request for a day, unless the engine is exact. So does one with a record of 0.7.0, which may be of a killed app too.
A device that loses its storage, or whose power fails before a write has reached its disk, [remembers nothing](copy-left-by-a-move.md), as before.
