# A record lists a paused site disk that lacks shown tokens

State: fixed

Found by: a tester of admission, in seed 207000037 of the fleet `sited`

## How it showed

`draftcell chaos --replay 207000037 --only sited` stopped at 9.9 s with "TEXT lost". The same seed failed in 0.6.0.

A site's disk is wiped, and its server is cut off, so another server recovers the cell. The disk catches up, and is then paused. The cell is handed over, and its new primary goes on in doubt without the disk.
Its record still lists that disk as the site's only member, though the disk has three of a reply's five shown tokens.

No token was lost in that run. Five other disks had them all, and with this one alarm passed over, the run passes.

## What caused it

The alarm was false.

1. The cell was in doubt of its home, which alone had the reply's last two tokens. The listed disk rightly had three.
2. The disk was paused, and the home returned. Its tokens reached every server but the disk, and nothing more could be acknowledged.
3. A successor's census merged the home and left out the disk. It wrote a record with the same members, in doubt of the disk.

The judge holds a record in doubt to all that the census could reach, which was now five tokens. But that record promises nothing new of the disk. A primary that goes by the disk's copy inherits the doubt, and only a census of every other server ends it. A site that is cut off begins a doubt of its own.

## The fix

The judge passes over a machine of the site that stays listed from one doubt to the next, is itself named in the new one, and has not caught up with the new primary (`_doubted_on_site` in `lab/sim/watch.py`). Every ack is judged as before.

The product could instead keep both servers in the record's doubt until the disk had caught up. That was not built: no rider would gain, and a recovery can go on without only one server.

## What it cost

Nothing in the product.

## The tests

`tests/sim/test_moving_doubt.py` scripts the history. It then cuts the site off, or kills the home and the primary, and wakes the disk. A resume with no vouch waits in both, and the whole reply is there once the doubt ends.
Two planted faults are still caught: a record that lists the short disk with no doubt, and a short disk while the doubt is of another server. The seed is in `tests/sim/test_open_seeds.py`.
