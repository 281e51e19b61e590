# `apply` took edits that stopped cells, or gave them a pilot's model

State: fixed

Found by: testers of the operator's tools

## How it showed

Each of these exited with 0.

| Edit | Effect |
| --- | --- |
| A pilot for one of three stations that share two verifiers | All three gave the pilot's model |
| `lend = false`, with ten stations on two verifiers | The stations whose candidates had no verifier served nobody |
| Two stations gain a verifier, and the two old ones lose theirs | Every cell was dark at once. With one old verifier kept, `restart` could take it first, and then hang. |

`status` also missed the zone of a cell's only verifier, if the fleet had another that this cell could not use.

## What caused it

The only check counted the verifiers of the whole file. Primaries, `restart` and `status` each worked out a cell's verifiers in their own way, and all by the file, although a server gains a verifier only when it restarts.

## The fix

They all use `engine/lending/usable.py`. `editions/coverage.py` refuses an edit that leaves a cell no verifier of its model, or none that is running now, and so does a reload of a fleet that has never had `apply`. `restart` counts no verifier that has yet to start, so the servers that gain one go first. [The journal](../judging-edits.md) has the options.

A tester of that fix found two more forms. One edit could add verifiers and put a pilot on the only running ones, so another station gave the pilot's model for 16 of 44 replies. The running verifier must now be one of the cell's own model. And a drain waited for ever to warm a standby that had a verifier only in the file. A primary now goes by what that server last said of itself.

## Tests

`tests/settings/test_coverage.py` has the table, and `tests/sim/test_random_edits.py` makes random edits. `tests/sim/test_zones.py` has the zone.

## Cost

Replacing every verifier of a cell takes two edits. While every verifier of `[model]` is down, a station still gives a pilot's model if it can reach one, rather than nothing.
