# The shaper refused shares after the store and the disks had gone back

State: fixed

Found by: `chaos`, seed 2000102 at 5d965e2

## How it showed

The record store was restored, and no disk that answered knew the cell's last epoch. The cell recovered in epoch 5. Its shaper had seen epoch 7, so admitted phones had no share for over 10 s. No token was lost.

## What caused it

A shaper takes shares only from the highest epoch that it has seen, which keeps a deposed primary out. It was the one place that remembered an epoch which every server had lost.
The same happened if an epoch came again, until the new primary's serial had passed the old one's. `draftcell enforce` and the bench's shaper share that code.

## The fix

A refusal now names the shaper's epoch. The primary then needs two things that began after the refusal: a write that its standbys confirm, and a read of the store that finds no successor.
With both, nobody leads the shaper's epoch, and the primary numbers its shares one above it. The shaper's rule is unchanged, and so are the checks of it.

The read is for servers that `recover --without` gave up. Two of those could still confirm each other's writes.

## The tests

`test_the_shaper_takes_shares_after_the_store_and_every_disk_have_gone_back` in `tests/sim/test_restored.py`. The last three tests of `tests/sim/test_shares_kept.py` cover an epoch that comes again,
later primaries, and a primary that is cut off and must not pass the epoch.

## What it cost

The shaper's answer has a fifth field, `later`. An enforcer of 0.3.0 does not send it, and still needs a restart in this case. A primary of 0.3.0 ignores it.

Until the cell's epoch has passed the shaper's, each new primary is refused once and logs that. The last primary's shares stay in force meanwhile.

## What was not chosen

Electing the primary again above the shaper's epoch would cost a failover, and let a shaper's word change the record. Letting the shaper go back to a lower epoch would weaken the promise about shares.
Neither was built.
