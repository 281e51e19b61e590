# An upgrade that also changes the engine on its first two servers settled on the wrong hash

State: fixed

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
- With less text than that, it works if it has heard every other server (see below), and checks two more replies each second, and two whenever it takes a cell over.

The first version checked replies until they added up to 192 tokens, all in one go. After a quiet upgrade, the first crowd's replies had one token each, so 60 riders waited 7 s, as the tester of this fix found.
`test_the_first_crowd_after_a_quiet_upgrade_waits_for_no_long_check` shows that.

## With little or no text

Two cases were left. An upgraded server with no text had nothing to check, and began replies that a standby of 0.3.0 could go on with.
And the last check of the promises found that a fleet with under 192 saved tokens stayed in doubt. A changed engine that matched a reply's first six tokens went on with it, and its text made the sound servers bar themselves.

It was thought that 0.3.0 can give no trial replies. But it checks any sequence that it is lent. So a server in doubt now lends it the trial replies as drafts (`cell/canvass.py`).
It asks the whole fleet file, eight servers at a time, until one vouches for it. Meanwhile it makes no tokens.

- If a server of 0.3.0 gives the same replies, the upgraded one checks its own text once, and settles.
- While any server's replies differ and none has vouched, it makes no tokens, whatever text it has reproduced.

## When no server of 0.3.0 can be asked

At first a server went on without an answer, so that a sound fleet would never wait. A changed engine then still made tokens in three cases, and 0.3.0 could go on with its replies:

- With `lend = false`, 0.3.0 refuses the loan.
- Every server of 0.3.0 was down, or its engine hung.
- The changed servers all started together, far from any of 0.3.0, and took themselves for a new fleet.

In each, a changed and an unchanged engine get the same messages. And 0.3.0 goes on with any text that it holds or fetches, whoever made it. So both engines must wait, or the text must be kept from 0.3.0.
The second was not built: the first upgraded server would have no standby, and no census could finish.

So a server that nobody has vouched for, and that has not reproduced 192 tokens, now waits until it has heard the hash of every server of the fleet file. `status` names the first that is missing.
A fleet's first hash is chosen under the same rule. A server with a new disk takes the hash from any that has it, and so waits for no dead server.

That wait first made a failover without lending take over 20 s, since the standbys went through 200 replies of one token. A server that may make no tokens now takes no rest between checks, and picks the replies that show the most in a second.
It also greets eight servers that it already knows, or one with no copy would never hear that another had settled.

The old test of the third case failed only on a wait: a new fleet's founder asks every server anyway. It now starts from a fleet that 0.3.0 has founded.

## What the first version of that wait got wrong

The tester of this fix found three faults on real processes.

- A server that had kept any hash was taken to have heard every server. But one server's word is enough to keep a hash. Two upgraded servers came back with a changed engine while the last of 0.3.0 was down, and settled on it.
  After `recover --without` they made 230 tokens of a reply, and 0.3.0 later went on with it.
- A quiet upgrade without lending ends with every server in doubt and no hash kept, so a restart forgot that all had been compared. With one of four servers dead, restarting the other three stopped the cell.
- `recover --without` ran until its timeout in a new fleet that lacked a server, and no token was made.

For the first two, a server now saves the hash that it has heard every server share, as a fact of its own. That engine waits for nobody again. Another engine skips the wait only if the folder had the fleet's hash as well, since the others may otherwise hold text that no hash guards.
Meeting a server of 0.3.0 erases the fact.

For the third, the command now ends at once, and says to take the server out of the fleet file. Letting it end the wait would bring back the first fault, since a silent server's release is unknown.

## The tests

In `tests/sim/test_odd_engines.py`: `test_an_upgrade_whose_first_two_servers_come_back_odd_keeps_the_engine_that_made_the_text` and the tests that follow it.
Those of the last two cases are `test_an_odd_server_in_an_upgrade_with_no_saved_text_makes_no_token` and `test_an_odd_engine_that_gives_the_little_saved_text_does_not_go_on_with_it`.
Both cases were also run on real processes, against 0.3.0 itself.
The first of those also covers `lend = false`. The other two cases have `test_odd_servers_make_no_token_while_the_only_server_of_the_last_release_is_down` and `test_odd_servers_that_start_together_far_from_the_last_release_make_no_token`.

The three later faults have `test_a_hash_kept_on_one_servers_word_lets_no_other_engine_go_on_without_a_silent_server` and `test_recover_without_a_server_whose_engine_was_never_compared_ends_and_says_what_to_do` in `tests/plugin`,
and `test_servers_that_all_agreed_after_a_quiet_upgrade_wait_for_no_dead_one_when_they_restart`.

Three tests had required a server to go on without an answer, which no safe rule allows. They now require that it names the server that it waits for, and serves once that one answers.

## What it cost

Once on each upgraded server, the verifier prefills saved prompts and checks their replies, two at a time, while its other work waits. An upgraded server with no text lends nothing until it hears one that has settled.
The greeting has one more field. A server of 0.3.0 checks eight short sequences for each upgraded server that asks it.

If nothing can say which engine is right, one odd server stops all that are in doubt and have heard it. That lasts until it is put right or leaves the fleet file
(`test_engines_that_differ_with_nothing_to_judge_them_by_wait_for_the_operator`).

An upgrade with unchanged engines can now wait too, if no upgraded server holds 192 tokens:

| Case | Upgraded servers make no tokens until |
| --- | --- |
| `lend = false` | The last server is upgraded, or 0.3.0 has made 192 tokens in a cell that one of them holds. Meanwhile a cell is served only by a server of 0.3.0. |
| `lend = false` and a dead server | It is back and upgraded, or has left the fleet file |
| With lending, all of 0.3.0 died or hung before one was asked | One answers, or each is upgraded or has left the fleet file |

So if the last server of 0.3.0 crashes in such an upgrade, [its cells do not fail over](checks-slow-a-failover-in-an-upgrade.md#what-is-left). After the upgrade, a server that has lost its disk still waits for a dead one, until some server has a hash to give it.
A fleet that changes its fingerprint waits for a dead server too, if no running server had ever heard all the others.

On real processes, the last server of an idle upgrade without lending took 25 s to stop, since no other could take its cell. With six riders, the longest wait was 0.36 s.
Until a server has a hash, it dials every other at each start, and each second it greets those that it waits for. Built-in models have no hash, and do none of this.

One server's word stands for all of 0.3.0, whose engines were never compared with each other. And a server that has settled asks no other. So a server of 0.3.0 that is put into the fleet file later is not compared until it is upgraded.

## Since 0.5.0

[Servers of two releases never serve together](../one-release-at-a-time.md), and the code and tests for a mixed fleet are gone.
The wait to hear every server went too, since it guarded only against a silent server of 0.3.0. The check of saved replies stays.

## Since 0.5.0

The code and the tests named here are gone, since [a session belongs to one engine](../engines.md). `tests/sim/test_engines.py`, `tests/released/test_adoption.py` and `tests/ops/test_lineage.py` check that no reply mixes two.
