# A download waited for a silent server, while others had the file

State: fixed

Found by: a tester of the clients' records, at 62173ff9

## How it showed

A page reloaded in mid-reply, and the standby that named its station paused before `text.json` came. `connect` failed after 30 s. It also did after a change of address, with no fault at any server. Python's download took 30.5 s.

## What caused it

Both clients gave one server their whole patience. In JavaScript that was also the time for the whole file.

## The fix

If no byte has come for 1 s in JavaScript, or 2 s in Python, the next server is tried too. JavaScript waits longer if finding the station was slow.
A short timeout was rejected, since every tunnel would then start a drafter's 137 MB again. So the first try goes on, and whichever falls behind stops.

A `fetch` with `integrity` shows no progress, so JavaScript now reads the stream and checks the hash itself. A plain http page cannot, and fetches the file once more from the browser's cache.

## What it cost

A needless handshake after each such silence, and one more copy of the file in memory. The tester's reloads took 1.4 and 1.3 s, and Python's download 2.3 s, in one run each.

## The tests

`tests/client/test_download.py`, and the last three in `clients/js/test/station.test.js`.

## What its tester found

JavaScript counted each try that a silence began towards its back-off, so after eight stalls it gave up at the first reset. Only failures count now. The next tester found that one dead server's refusal still started the patience, so bytes beyond any earlier try's now renew that. The last two tests of `station.test.js` show both.
