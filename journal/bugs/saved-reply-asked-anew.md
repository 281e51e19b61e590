# JavaScript's `resume` asks anew

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

After `erase`, `client.resume(saved)` started the reply over, and its prompt was back on three disks. At another station, token 401 took 12.9 s, since the first 400 were made again.
A reply whose notice had expired could not be had at all. By reading: during that replay the phone could vouch for less than the page had shown.

## What caused it

`saved` had the request and the tokens, but not the session or its cell. So `resume` could only send `Ask`.

## The fix

`saved` has both from the admission on, which now fires `change`. `resume` sends `Resume` with the position, the hash and the cell. A session that is gone gives `unknown_session`, and only the app may ask again.

A page may have shown more than it stored, so a resumed reply is vouched for only once an ack with tokens has come.

A reply that 0.5.0 stored has no session, and is still asked again, with the faults above but for the vouch. The phone cannot work the id out: it depends on the name inside the token, the model's generation and the notice's text.
Such a reply gains a session as soon as the cell has sent all of its tokens.

## What it cost

About 70 bytes in `saved`. An app that resumed a reply after it had expired used to get it made again, and now gets an error. At another station, a resume waits while the old cell is dark, as any move does.

## The tests

Those about saved replies in `clients/js/test/chats.js`, on real servers, and in `phone.test.js`.
