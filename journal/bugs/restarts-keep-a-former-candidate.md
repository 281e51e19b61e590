# Servers that keep restarting keep a former candidate for too long

State: fixed

Found by: the simulator, once its folders had a list of candidates as real ones do

## How it shows

An edit takes a server out of a cell's candidates. With a retention of 15 s and a power cut every 7 s, the record drops that server after the third cut, as its text has expired. The fourth puts it back.
While it is listed and silent, a recovery doubts it or waits for it for no reason. No text is lost or kept.

## What caused it

`cell/former.py` saved its list, but counted the seconds of service only in memory, so each start began that count again. A recovery then names every server that anyone remembers.
The simulator used to lose the list at each start, which hid this.

## The fix

A server saves the first second of the cell's service that it sees after the edit, and forgets the former candidates once that second has expired. That is the record's rule too.
Saving the count would have needed a write every few seconds.

It costs one more write of `candidates.json` for each cell that an edit moves. Such a cell's entry there has a new form, and the old one still opens.

## The test

`test_a_former_candidate_leaves_the_record_with_its_text_however_often_the_servers_restart` in `tests/sim/test_holders.py`.
