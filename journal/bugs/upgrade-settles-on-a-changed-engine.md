# An upgrade that also changes the engine on its first two servers settled on the wrong hash

State: partly fixed

Found by: the tester of the lines

## How it showed

A fleet with a plug-in engine was upgraded from 0.3.0, and the first two servers came back with an engine that gave other replies under the same fingerprint. Their hash became the fleet's.
The servers whose engine had made the saved text then made no tokens, and a reply that reached one of the two was continued by the other engine. A first such server alone did that too, when its cell returned home.

## What caused it

Text from 0.3.0 has no [hash](engines-differ-between-servers.md), so the first that two servers shared was taken to go with it.

## What failed

A server that held text and had no hash was made to take none from servers that hold none. That mended a lost `engine-replies`, but not the upgrade: a drain offers the two a copy, so they hold text too.
No rule about hashes can tell which pair has changed. The same messages pass if the two idle servers are right and the next two are wrong.

## The fix

A server that holds text and has no hash, or that meets a server of 0.3.0 before it has one that goes with text, is in doubt (`cell/agreement.py`). It keeps no hash and lends nothing.
Before it makes a token, it gives its engine saved replies as drafts (`cell/audit.py`).

- If 192 tokens come back the same, its hash goes with the text, and the others take it.
- If one differs, it makes no tokens, and still holds its copies. That ends when the session expires, which it does not while its rider waits.
  So if every engine has changed, one waiting rider keeps the cell stopped until the operator puts the engine back or changes its fingerprint, as the tester of this fix found.
  That is meant: the only other ways are to drop a saved reply, or to go on with it wrongly.
- With less text than that, it works, and checks two more replies each second, and two whenever it takes a cell over.

The first version checked replies until they added up to 192 tokens, all in one go. After a quiet upgrade, the first crowd's replies had one token each, so 60 riders waited 7 s, as the tester of this fix found.
`test_the_first_crowd_after_a_quiet_upgrade_waits_for_no_long_check` shows that.

## With little or no text

Two cases were left. An upgraded server with no text had nothing to check, and began replies that a standby of 0.3.0 could go on with.
And the last check of the promises found that a fleet with under 192 saved tokens stayed in doubt. A changed engine that matched a reply's first six tokens went on with it, and its text made the sound servers bar themselves.

It was thought that 0.3.0 can give no trial replies. But it checks any sequence that it is lent. So a server in doubt now lends it the trial replies as drafts (`cell/canvass.py`).
It asks the whole fleet file, eight servers at a time, until one vouches for it. Meanwhile it makes no tokens.

- If a server of 0.3.0 gives the same replies, the upgraded one checks its own text once, and settles.
- While any server's replies differ and none has vouched, it makes no tokens, whatever text it has reproduced.

At first the wait had no limit, so a server of 0.3.0 whose engine hung kept a cell of sound engines dark for a minute, as the tester of this fix found.
One that lets two loans in a row lapse, which takes 4 s, now counts as down. It is still asked, and is waited for again once it answers.
`test_an_upgrade_does_not_wait_for_a_server_of_the_last_release_whose_engine_hangs` shows that.

To make no tokens while any server of 0.3.0 is about would need no question. But then every upgrade of an idle fleet would stop each cell whose own servers are all upgraded, though no engine had changed.

## The tests

In `tests/sim/test_odd_engines.py`: `test_an_upgrade_whose_first_two_servers_come_back_odd_keeps_the_engine_that_made_the_text` and the tests that follow it.
Those of the last two cases are `test_an_odd_server_in_an_upgrade_with_no_saved_text_makes_no_token` and `test_an_odd_engine_that_gives_the_little_saved_text_does_not_go_on_with_it`.
Both cases were also run on real processes, against 0.3.0 itself.

## What it cost

Once on each upgraded server, the verifier prefills saved prompts and checks their replies, two at a time, while its other work waits. An upgraded server with no text lends nothing until it hears one that has settled.
The greeting has one more field. A server of 0.3.0 checks eight short sequences for each upgraded server that asks it.

If nothing can say which engine is right, one odd server stops all that are in doubt and have heard it. That lasts until it is put right or leaves the fleet file
(`test_engines_that_differ_with_nothing_to_judge_them_by_wait_for_the_operator`).

## What is left

A changed engine with little or no text to check still makes tokens if no server of 0.3.0 can be asked, and one of those may later go on with its reply. These tests are expected to fail:

- With `lend = false`, 0.3.0 refuses the loan: that case of `test_an_odd_server_in_an_upgrade_with_no_saved_text_makes_no_token`.
- Every server of 0.3.0 is down, or its engine hangs: `test_odd_servers_make_no_token_while_the_only_server_of_the_last_release_is_down`. To wait for it would let one dead machine stop a fleet that has nothing wrong.
- The changed servers all start together, and none has a link to one of 0.3.0 or to one in doubt: `test_odd_servers_that_start_together_far_from_the_last_release_make_no_token`.
  They look like a new fleet. To ask anyway would link every server of each idle fleet to all the others at every start.
