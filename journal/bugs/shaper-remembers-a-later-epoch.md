# The shaper refuses shares after the store and the disks have gone back

State: open

Found by: `chaos`, seed 2000102 at 5d965e2

The record store was restored, and no disk that answered knew the cell's last epoch. The cell recovered in epoch 5. Its shaper had seen epoch 7, and takes shares only from the highest, so phones that
were admitted had none for over 10 s. The log says "the shaper is not taking shares", and restarting the shaper should mend it. No token was lost.

No fix has been tried. A primary that is told of a later epoch could be elected again above it, once a census has shown that nobody leads that epoch.

`test_the_shaper_takes_shares_after_the_store_and_every_disk_have_gone_back` in `tests/sim/test_restored.py` is expected to fail.
