# 0.6.0 started on 0.7.0's folders while etcd was down

State: fixed for folders that this release has opened

Found by: a tester of the operator's commands, at efa200ca

## How it showed

An operator put 0.6.0 back while etcd was stopped, and then went forward again. A saved reply was lost. `erase` of a gateway's user exited with 0, and her text was still served.

## What caused it

Only the record store kept an older release out, and a restart does not wait for the store. 0.7.0 stored new fields, but did not raise the folder's format, so 0.6.0 rewrote its sessions without them.

## The fix

The format is 4, and 0.5.0 to 0.7.0 refuse any above 3. No file is converted. The marker is renamed at the first start, which needs no room. If a full disk refuses even that, no session is written until the new marker is there.

The cost is that there is no way back to 0.7.0 with the same folder.

## The tests

`tests/released/test_old_servers.py` starts 0.6.0 and 0.7.0 on an upgraded folder, with no store. `tests/disk/test_raised_format.py` has the full disk. `tests/released/test_histories.py` opens every release's folders, with a reply that 0.7.0 had spared.
