# A phone that asked for no relay got nothing while it was cut from the primary

State: fixed

Found by: the review of 0.3.0

## How it showed

A few phones could reach the standbys and not the primary. Those of 0.1.0, and any client that leaves out the optional rules for relays, got no token for as long as the cut lasted.
Phones that did ask waited up to 2.1 s, even in a quiet cell.

## What caused it

Only the phone could start a relay, since only it can tell a cut from its own slow upload. But a needless relay does no harm: a phone that hears its primary ignores another `serving` link of the same epoch.

The Python client looked for a lost primary only twice a second, which added up to 0.5 s to its 1.5 s.

## The fix

The primary pings such a phone when it is owed tokens and has been quiet for 1 s. If 2 s pass with no answer, it has the standbys relay the phone's spare links. If most phones are cut off, moving the cell is tried first, as before.
The request is a new kind of event in an old message. A standby of the last release answers that it has no such link, and nothing more happens.

The Python client now asks on time. The JavaScript one already looked every 50 ms.

A rider who moved to a cell whose primary it could not reach was unknown to that primary, and still waited. A standby cannot tell it from an idle phone, but the primary can tell that it has no link from it.
So a standby names each phone that asks for no relay, from 2 to 5 s after it links, and the primary asks for a relay if it has none. A primary of the last release ignores that event.

## The tests

`test_a_minority_that_asks_for_no_relay_is_given_one`, `test_a_phone_with_frequent_turns_is_relayed_within_the_usual_wait` and
`test_a_rider_who_asks_for_no_relay_resumes_in_a_cell_whose_primary_it_has_never_reached`, in `tests/sim/test_relay.py`.

## What it cost

Such a phone is pinged when it is quiet, and once it has taken a relay it stays on it until the link or the epoch ends. One that links to a standby, and takes over 2 s more to dial the primary, is relayed too. Nothing changes for phones that ask.

A cut is a failover for that phone, and has the 5 s. It fits in 2 s only where turns are frequent, since heartbeats come each second and 1.5 s of silence is added to the wait so far.
