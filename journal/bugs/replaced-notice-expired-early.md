# A replaced notice expired too soon after its last use

State: fixed

Found by: a tester of the core, at 8abbf692

## How it showed

With a retention of 45 s, a request got `unknown_notice` 41 s after another had used that notice.

## What caused it

To save writes, a use renewed a notice only if it was a third of the retention old. A use at another cell did not renew it at all for the 30 s that that cell kept its copy.

## The fix

Every use of a replaced notice stamps it, once a second at most. Another cell keeps its copy for one second, and its next fetch counts as a use.

A tester of that fix found one more use. A chat's later turns quote its first block, where the mark has been filled in already. Both clients now name those marks beside the quotation.
The cell renews its own, and sends a fetch for another cell's, whose answer nobody awaits.

The cell also searches each quotation for its own last 32 notices, which was the first fix. I took that out as needless, and a tester showed the bug again with a phone that names no marks. Leaving marked blocks unquoted would have been simpler, but each turn would then fail while the notice's cell was out of reach.
Such a phone, as of 0.5.0, renews no notice of another cell.

## What it cost

One write a second for each replaced notice that is in use. A request that marks another cell's notice usually costs a round trip to that cell. Neither was timed.
At first such a request failed as soon as that cell was silent, as a tester showed, even if its reply was saved. A session's id needs the notice's text. A copy in memory then stood in, but only for 30 s.

The asking cell now saves each notice that it fetches, for a retention after its last use, and uses that copy while the other is silent or in doubt. With no copy it tries once more through other servers.
If that fails too, a request waits if the phone has a session here that could be its own, as after a move. Any other is new, and gets `unknown_notice` a second later than before.
Having the clients resume instead would not have helped a restarted app or a phone of 0.5.0. The copy costs one write a second at most for each such notice, and a request waits a second for the silent cell first.

A turn that quotes a marked block has 38 bytes more, and another cell's notice is fetched once a second at most for those.

## The test

`test_a_replaced_notice_stays_for_the_whole_retention_after_an_early_use` in `tests/sim/test_notice_marks.py`, the two tests of quoting there, and its last four.
