# After a collapse, `bench` reported the sessions of 16 cells as lost

State: open, and only suspected

Found by: the bench's checker, in one run of [a surge](surge-collapses-the-stations.md) at full size

## How it showed

The bench reads every cell back in the 30 s after the riders have left. Sixteen cells were still changing primaries then, so it could not read them, and it called their 12,974 sessions lost.

## What is known

A search of the disks found 11,822 of those ids on four or more. It could not match the rest, whose ids have bytes that the files escape. No lengths were compared.
So it is probably the bench that is wrong, but a loss is not ruled out. To settle it, repeat the run, read every cell back once the fleet is calm, and compare each length with what its phone was shown.

## The tests

None. It was seen only on 40 machines, and no smaller run has shown it.
