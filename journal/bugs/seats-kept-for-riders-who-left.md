# A new primary refused every newcomer for 10 s

State: fixed

Found by: [a storm day on many machines](../storm-on-many-machines.md)

## How it showed

A cell with 40 to 120 asks a second was handed over twice. Each time it admitted almost nobody for the next 10 s, while the replies under way fell to about 20. It said that it was short of CPU, or of shares, though its process used about 40% of a core for most of that time.

## What causes it

A new primary keeps a seat for every session of the last 10 s, finished ones too, since a phone may lack its last ack. Its disk does not show which phones have left. Where each rider asks once and goes, those seats are several times as many as the riders who are there. They count against every limit, and are kept for 10 s more.

Most tests have riders who stay and ask again, so that the recent phones are the present ones.

## The fix

The shaper tells a new primary which phones held shares, and a phone gives up its share when it leaves. So once the shaper has answered, the seats of finished replies whose phones held none are freed. A cell with no shaper keeps no seat for a reply that ended over 2 s ago. It has no share to protect, and a phone that comes back still resumes ahead of newcomers.

A shaper that has restarted, or whose first answer is lost, says nothing of the last primary. All the seats are then kept, as before.

Leaving these seats out of the CPU's limit alone would not do. Ten seconds of the crowd's asks were also more than the uplink has shares for.

## The test

`tests/sim/test_departed_riders.py`. All three cases fail without the fix.
