# A replaced notice expired too soon after its last use

State: partly fixed

Found by: a tester of the core, at 8abbf692

## How it showed

With a retention of 45 s, a request got `unknown_notice` 41 s after another had used that notice.

## What caused it

To save writes, a use renewed a notice only if it was a third of the retention old. A use at another cell did not renew it at all for the 30 s that that cell kept its copy.

## The fix

Every use of a replaced notice stamps it, once a second at most. Another cell keeps its copy for one second, and its next fetch counts as a use.

A tester of that fix found one more use. A chat's later turns quote its first block, where the mark has been filled in already. A quotation that contains one of the cell's last 32 notices now renews it too.
A quotation at another cell still does not, as a later tester showed. That would need a message to the notice's cell, which was not built. The last test of the file below is expected to fail.

## What it cost

One write a second for each replaced notice that is in use. A request that marks another cell's notice usually costs a round trip to that cell, and gets `unknown_notice` sooner if that cell is out of reach. Neither was timed.

## The test

`test_a_replaced_notice_stays_for_the_whole_retention_after_an_early_use` in `tests/sim/test_notice_marks.py`.
