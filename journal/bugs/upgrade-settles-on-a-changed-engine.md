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

## The tests

In `tests/sim/test_odd_engines.py`: `test_an_upgrade_whose_first_two_servers_come_back_odd_keeps_the_engine_that_made_the_text` and the tests that follow it.

## What it cost

Once on each upgraded server, the verifier prefills saved prompts and checks their replies, two at a time, while its other work waits. An upgraded server with no text lends nothing until it hears one that has settled.
The greeting has one more field.

## What is left

An upgraded server that holds no text of the old engine has nothing to check, and 0.3.0 gives no trial replies. If its engine was changed, it begins replies that a standby of 0.3.0 may go on with.
It could make no tokens while any server of 0.3.0 is about. But then every upgrade of an idle fleet would stop each cell whose own servers are all upgraded, though no engine had changed.
`test_an_odd_server_in_an_upgrade_with_no_saved_text_makes_no_token` is expected to fail.

The last check of the promises found a second case, which has no test yet. A fleet with under 192 saved tokens in all stays in doubt, even once every server is upgraded and has heard another's different hash. A changed engine that matched a reply's first six tokens
then went on with it. Its text made the sound servers bar themselves. Making no tokens while in doubt and in disagreement should mend that, but lets one odd server stop such a fleet until it is removed. It was not built.
