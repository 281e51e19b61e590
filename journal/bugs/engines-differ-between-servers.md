# Engines that differed between servers passed every trial

State: fixed

Found by: the review of 0.3.0

## How it showed

A plug-in seeded its sampler with Python's `hash`, which differs in each process. It passed `conform` and every server's trial, and after a failover one reply was the start of
one server's text and the end of another's. Engines on two kinds of accelerator do the same.

## What caused it

Every trial compared an engine with itself, within one process. Between servers, and across restarts, only the fingerprint was compared, and that is the plug-in's own word.

## The fix

- At every start and restart, an engine answers eight fixed requests (`models/plugin/rehearsal.py`). One that comes back with other replies stops its server.
- Servers tell each other the hash of those replies. The first that two share is the fleet's, and each data folder keeps it (`cell/agreement.py`).
- A server with another hash makes no tokens, for its own cells or for others, and `status` says why. It still holds its copies, so no recovery waits for it.
- Servers that settled on different hashes refuse each other's links.

## The tests

`tests/sim/test_odd_engines.py`, `tests/plugin/test_rehearsal.py`, and `test_a_server_whose_engine_has_changed_holds_its_copy_and_makes_no_token` on real processes.

The script that first showed the bug expects either no primary or an unchanged reply, and now gives no verdict: its three engines all differ, so the cell has a primary that
makes no token. `test_engines_that_all_differ_make_no_token` requires just that, and that each server says why.

## What it cost

A first start runs up to 24 more small batches. Later starts use the kept replies as drafts, and need one. The greeting and the echo have a new field, which the last release ignores, so
its servers are not compared until they are upgraded. A fleet that changes to an engine with other replies must now change the fingerprint too.

## What was guessed wrong

A majority is not enough: engines that are replaced one at a time would outvote the one that made the saved text. So the hash is kept for good.

The tester of the clients then showed that two new servers with a wrong engine could settle on its hash before they heard the third, and kept it after they were put right. A start now
forgets a hash that its engine does not give, if the folder has no session (`test_the_fleets_hash_binds_a_folder_only_once_it_holds_text`).

That let two servers with no session and a changed engine settle apart after a power cut, and every recovery waited for them, as the tester of expiry showed. So the rule holds at all
times, not only at a start: a server with no text gives its hash up for one that goes with text, and greets its peers again
(`test_servers_with_no_text_that_settled_apart_take_the_hash_of_the_text_and_stop_no_recovery`). To merge copies whatever their hashes would be simpler, but a session does not record its
engine, so another one could then continue it. Two groups that have each saved text under their own hash therefore still refuse each other.

A server that held text and had no hash yet, after an upgrade or damage, could still take the hash of two such servers, and then kept it for good, as the tester of the lines showed. It now
takes only its own engine's hash, or one that goes with text (`test_a_server_that_has_lost_its_hash_and_first_meets_two_odd_ones_with_no_text_stops_no_recovery`). It also
[checks its engine against that text](upgrade-settles-on-a-changed-engine.md).

Eight replies are a sample, and can miss an engine that differs once in thousands of tokens. The running hash still keeps copies that differ from being joined.

`engine-replies` had no checksum, so one changed digit read as another fleet's hash. A damaged file is now logged and counts as missing
(`test_a_damaged_hash_of_the_fleet_counts_as_missing_and_never_as_another`).

## Since 0.5.0

The code and the tests named here are gone, since [a session belongs to one engine](../engines.md). `tests/sim/test_engines.py`, `tests/released/test_adoption.py` and `tests/ops/test_lineage.py` check that no reply mixes two.
