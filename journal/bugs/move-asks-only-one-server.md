# JavaScript's `move` fails while one server is down

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

`client.move("b")` failed after 29 s while the server of the app's URL was dead, though the phone had links to two others. It also waited for ever if one call of the token function hung, and failed at once if one threw.

## What caused it

`move` looked the station up as `connect` does: at the app's URL alone, and only after the token had come.

## The fix

Any server answers for the whole fleet. So `move` asks the app's URL, and then every server that the phone knows, those heard most lately first. The next is tried when one fails, or has had a second, and the first answer wins.
A denial counts only if nobody answers, since one server may have a wrong date or an old fleet file. Fetching the token is part of a try, so it is timed and repeated with it.

Asking all at once would be simpler, but three TLS handshakes take the weakest phone 9 s. For the same reason, a phone whose handshakes have been slow waits longer than the second.

A move that failed also used to cancel an earlier one that was still under way. Now only a move that is made does.

## What it cost

A second for each silent server ahead of a sound one. A mistyped station is denied up to 5 s later if a server is silent. A token function that always throws now gives `unavailable` after `patienceMs`, as in Python.

## The tests

Those about moves in `clients/js/test/station.test.js`.
