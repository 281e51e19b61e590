# In a large fleet, the error for an unknown session waits for any dead server

State: open

Found by: the author of [the fix for forgotten candidates](former-candidate-that-nobody-remembers.md), whose cost it is

## How it shows

The fleet has over eight servers, and any one of them is dead. Within `retention_s` of a cell's recovery, a phone resumes a session that has expired or never existed. It is told to wait for as long as it goes on asking, and gets no error.
`status` names the server, and `recover --without` ends the wait.

## Why it waits

The dead server may have held the cell before a restore, and have the only copy of that reply. If the phone named the term of its last ack, the cell could often tell that it has not. That changes both clients, and was not built.

## The test

`test_a_resume_of_an_unknown_session_gets_its_error_although_a_far_server_is_dead` in `tests/sim/test_open_stops.py` is expected to fail.
