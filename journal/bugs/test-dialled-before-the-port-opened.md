# A test dialled a server before its phone port had opened

State: fixed

Found by: a run of the tests at a load average of 50

`test_every_session_resumes_where_its_phone_had_got_to` got "connection refused" once. It waited for the cell to be served, but a server opens its phone port last, and the test's bare link does not dial again as a phone does.

The tests' helper `settled` now also waits for that port, so every test that starts a server by hand is covered. No assertion changed.
