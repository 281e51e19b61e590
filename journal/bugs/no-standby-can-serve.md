# A primary could not leave, although its reserve could have served

State: fixed

Found by: `chaos`, seed 5000951 at 81bb549

## How it showed

A cell had one standby, whose verifier had hung at its start. The primary was drained, and said for 23 s that no standby was fit to take the cell. It then stopped, and the cell
failed over to the hung verifier, and from there to the reserve. Phones waited 4.4 s. A primary whose own verifier hung would have kept the cell for good.

## What caused it

Standbys were chosen by how promptly they save, and only a standby may take a cell. A server with a hung verifier saves promptly.

## The fix

A primary that is draining or unhealthy, and has no healthy standby, lists a healthy reserve in place of one (`replication/in_sync.py`). The swap follows the usual rules.

Doing so for every primary was rejected on reading. A server that phones did not reach counts as unhealthy until they do, and they dial it only while it is listed.

## The test

`tests/sim/test_unfit_standbys.py`: a drain and a hung verifier, with one standby and with two. All four fail without the fix.

## What it cost

One swap of the record, and the phones' links to the new standby.
