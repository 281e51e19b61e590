# Catching up over a thin or long link

## The problem

A standby that returned 4 MB behind, over 10 Mbit/s, was not in step after 30 s, and nothing was logged. A chunk was 250 sessions
whatever their size. With long prompts one message took over 2 s, so the primary gave up and sent it again.

## Options

| Option | Why not |
| --- | --- |
| A longer timeout | Other cells' writes share the link, and would queue for seconds. |
| A fixed size in bytes | 15 kB suits 1 Mbit/s, and wastes a fast link. |
| A second link for catching up | A chunk must keep its place among the writes, and both links would fill one queue. |
| **One chunk at a time, sized to pass in 0.12 s** | Chosen (44d77ac). The others were not built. |

The lists of sessions were unbounded too. A round now mends one page of seconds and compares again. No cursor is stored, since mended
seconds agree from then on. In the simulator the same standby is in step after 3.4 s and 4.1 MB.

## Far stations

At a round trip of 500 ms a cell never started: an election dropped answers that were 0.5 s old, counted from the question. Each timer
that waits for an answer now adds the measured round trip, and lateness adds only the difference between two standbys' trips.

A new epoch also took far too many trips. It sent every live session whole, in case one had moved between seconds during the
comparison. It now sends only those that left a second that differs, and its first comparison goes out with its first call. With six
phones in the simulator, the longest waits are:

| Round trip | The primary crashes | It falls silent | A standby fails |
| --- | --- | --- | --- |
| 200 ms | 1.3 s | 2.0 s | 0.43 s |
| 500 ms | 2.6 s | 3.4 s | 0.56 s |
