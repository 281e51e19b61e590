# Servers that keep restarting keep a former candidate for too long

State: open

Found by: the simulator, once its folders had a list of candidates as real ones do

## How it shows

An edit takes a server out of a cell's candidates. With a retention of 15 s and a power cut every 7 s, the record drops that server after the third cut, as its text has expired. The fourth puts it back.
While it is listed and silent, a recovery doubts it or waits for it for no reason. No text is lost or kept.

## What causes it

`cell/former.py` saves its list, but counts the seconds of service only in memory, so each start begins that count again. A recovery then names every server that anyone remembers.
The simulator used to lose the list at each start, which hid this.

## Why it is left

Time ran out. It ends once the servers have run for one `retention_s`: in the test, 11 s after its end. Saving the count, or the record's stamp, would mend it.

## The test

`test_a_former_candidate_leaves_the_record_with_its_text_however_often_the_servers_restart` in `tests/sim/test_holders.py` is expected to fail where the lists survive.
