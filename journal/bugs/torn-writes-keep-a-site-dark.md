# Torn writes keep a cut-off site dark

State: fixed

Found by: a tester of the disks, at 8abbf692

## How it showed

A station whose backhaul was cut lost power, and each of its two disks was left with half of an unsynced write. Both machines started with every acknowledged token, and served nothing until the backhaul returned.

## What caused it

A site whose folders were both emptied must begin no term, since its operator may have given it up. The test for that was that neither copy was whole, and a copy with any damage is not.

## The fix

A server also says whether its copy was whole before some damage, which an emptied or discarded one never was. Such a copy is no worse than an old disk, and a site's own term is in doubt anyway. No cost is known.

## The test

`test_a_cut_off_site_goes_on_after_a_power_cut_has_torn_a_write_on_both_disks` in `tests/sim/test_site_faults.py`.
