# A restored record store allowed two primaries

State: fixed, or impossible

Found by: the review of 0.3.0

## How it showed

etcd was restored while a deposed primary, or two dropped standbys, were cut off. Both sides served. With an engine that wavers, 42 positions got two tokens and 47 were
lost. An emptied store and three wiped founders also founded a cell that was being served.

## What caused it

With four servers, the primary and the reserve can serve alone, and so can the two standbys. Only the store chooses between those pairs, and a restore makes it forget
its choice. A restore can take 0.2 s and keep the cluster's id, so nothing that a server read showed it.

## The fix

Every reading now carries an *era*, which changes whenever the store may have been restored.

- For etcd, a server holds one connection open to each member (`records/etcd_connections.py`). A new connection belongs to the old era only if one of those answers after
  it was made. Another member counts only if it has a quorum, since one that was cut off may have run through a restore. A swap is sent only on a connection of the era
  in which it was decided. A key that was deleted and written again is a new era, and the record counts its own puts, which shows a write by hand.
- For SQLite, a note beside the file has the inode and change time that the servers last left. A copy cannot carry that time along.

After a break a process is unsure until it sees the record change (`replication/stored_record.py`). An unsure standby claims only by census. An unsure primary writes
nothing until its listed standbys have confirmed a later write, or it has taken a census. Standbys watch the store and report their doubt, so the primary writes the record
again, and the next failover is as quick as ever. A winner reads its claim back before it acknowledges anything.

## The tests

`test_a_restored_store_allows_no_second_primary` in `tests/sim/test_doubt.py` runs both splits, with and without a planted "store that is believed after any break".
`tests/storage/test_breaks.py` puts back real SQLite files and etcd folders, also with TLS, and shows that the loss of etcd's leader is no break.

A randomised model of the rules found no position committed twice in about 130,000 runs each of three, four and five servers. Without the census's roll call it found 13.

## What it cost

- Each server reads the store 3.2 times a second, where it was 1.4 (a simulated fleet of ten).
- A takeover takes one more read, about 0.02 s in the simulator.
- If all of etcd stops, and the primary dies before it has written the record again, the cell waits for that server. It used to serve 0.4 to 0.8 s after etcd's return.
- If a listed standby dies while all of etcd is down, the cell serves on by skipping it, but cannot change its record or fail over until it returns. `status` says so.
- A proxy before etcd that answers HTTP itself would hide a restore, so the manual rules it out.

## An attempt to cost less, which was dropped

Every line of primaries has two servers. So one silent candidate looks harmless if every other process has run since the newest record was written, and that would remove
the wait for a dead primary. The model found nothing wrong with it in 385,000 runs, 14,000 of which used it. But reading found three holes, and the model missed the two that it can express:

1. The silent server may hold a claim that the store forgot, with a higher epoch. The new epoch must leap, so a serving primary would have to be elected again.
2. A spare that has restarted may have been the second server of a forgotten line. Each spare must show that it saw an earlier record being written.
3. The silent primary may have a newer fleet file, and a second server that the others do not count as a candidate. Nobody can ask it, so this one cannot be closed.

A wait is better than a wrong answer, so the rule stays whole.

## What was guessed wrong

- aiohttp repeats a failed GET on a new connection. The refusal to reconnect then hid the real error, such as a rejected certificate.
- The simulator first dropped every late swap at a break. A real etcd can commit one after a restart, so now only a restore drops it.

## What is left

A census asks the candidates of the asker's fleet file, and the servers that any known record names. An edit can take a cell to servers outside that list. If those are then cut off, and all else is put back to before the edit, both sides can serve.

- **If the other servers' disks are empty,** that is fixed. A recovery that finds no trace of the cell [waits for all but one server of the fleet](former-candidate-that-nobody-remembers.md).
- **If they were restored from backups, with etcd,** it cannot be. In another history the power failed at the moment of that backup, there was no edit, and the outside servers stay off. The restored side has the same bytes in both, and must serve in the second. The outside servers see only an outage of etcd and of some spares, and must serve too.

I tried making every recovery wait for all but one server of the fleet, in [a script](forced-choices.py) that plants it in the real code. In a simulated fleet of twelve it ends the second primary. But after a plain power cut, the cell stays stopped for three dead servers that never held it, and by the same rule any two would stop every cell. It was not adopted.

So stop every server before restoring etcd and data folders together. Both cases, and the power cut, are in `tests/sim/test_forced_choices.py`, where the restore from backups is expected to fail.
