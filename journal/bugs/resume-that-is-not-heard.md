# A resume waits for as long as only the way up to the primary is cut

State: open

Found by: the author of the clients' fixes, in a run of 40 JavaScript phones under faults. 8abbf692 has it too.

## How it showed

A rider moved, and had just had the new primary's `Status` when the way up to that server was cut for 7 s. Her next token came after 7.5 s. It was the only wait over 5 s, in 958 moves and 25 faults. No text was lost or wrong.

## The cause

A phone judges a link by what it hears, and heartbeats kept coming. So it only repeated its `Resume` there. It opens no spare before a token comes, and asks for no relay while it hears the primary. The primary knew of no seat to miss it from.

## What was tried

Nothing was built. The phone could send an `Enquire` behind a resume that has had no answer for a second, and give the link up if no `Kept` comes.
But that is also what a phone sees while a whole cell's resumes queue on a thin uplink, and then every phone would add a handshake. Such a rule needs measuring on crowded failovers and trains, and time ran out for that.

## The test

`tests/sim/test_unheard_phone.py`, which is expected to fail with the cut, and passes without it.
