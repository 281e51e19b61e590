# A resume waits for as long as only the way up to the primary is cut

State: fixed

Found by: the author of the clients' fixes, in a run of 40 JavaScript phones under faults. 8abbf692 has it too.

## How it showed

A rider moved, and had just had the new primary's `Status` when the way up to that server was cut for 7 s. Her next token came after 7.5 s. It was the only wait over 5 s, in 958 moves and 25 faults. No text was lost or wrong.

## The cause

A phone judges a link by what it hears, and heartbeats kept coming. So it only repeated its `Resume` there. It opens no spare before a token comes, and asks for no relay while it hears the primary. The primary knew of no seat to miss it from.

## The fix

A rider who moves in has just made a handshake, which is several times the size of a resume. So a lack of any answer is unlikely to be a crowded uplink.
She ignores that link's heartbeats until something else comes on it, and sends an `Enquire` after 0.25 s, which any server answers at once. The usual rules then dial a standby after 1.25 s, and ask it for a relay.

Doing that for every resume was rejected. A whole cell's resumes queue on a thin uplink in a failover, and every phone would add a handshake. So in her own cell a rider does it only when she repeats her resume, after 3 s with no answer.

## What it cost

One small message for a move that takes over 0.25 s. Thirty seeds of `chaos --only train`, with up to 997 phones in a cell, had no late wait with the fix.

## What the first fix missed

It was only for a move whose handshake took under 0.8 s, for fear that a slower phone's silence was its own queue. But the echo is a small part of a handshake at any speed. A slower phone still waited for the whole cut, and so did one that came back to its own cell after losing its seat.
A phone that needs over 2 s for each handshake now gets its relay too, but [not in 5 s](phones-too-weak-to-dial-in-time.md).

## The tests

`tests/sim/test_unheard_phone.py`, and the last three scripts of `tests/vectors/relays.json`.
