# A phone loses its share just before a cell in doubt refuses it

State: open

Found by: [the ninth check of the promises](../promise-checks.md#the-ninth-check-of-050)

In three runs on real processes, after a restart on old disks, two admitted phones had no share for up to 0.49 s. The cell, which was in doubt, then told them to wait. The cause has not been traced, and no test shows it.
