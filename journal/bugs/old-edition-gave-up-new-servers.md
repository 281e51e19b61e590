# An old edition took new servers for removed ones

State: fixed

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

A site disk was added while two servers were down. They returned without a file that the edition named, and so kept their old one. The site was cut off and saved a reply, and its home died.
`recover --without` the home also gave up the running disk, and exited with 0. The reply got `unknown_session`.

With the home only paused, the cell then had two primaries, and each acknowledged a reply. Plain `recover` did no harm in that fleet, since it saw the site serving and asked nothing of the others.

## What caused it

A server that has left the fleet file is gone by its operator's word. Each place that applied this rule asked only whether its own settings had the name, and old settings lack a new server too.

| Place | What old settings made it do |
| --- | --- |
| `Node.recover` | Give up a server that nobody had named |
| `holders`, `Former`, `Doubt` and `Enquiry` | Forget a former candidate, and recover without its copy |
| `Site` | Take the site out of the record, with no word from its disk |

## The fix

The first fix (87bd9adf) left it to the command to say which servers have been removed. But the desk can be old too, if it cannot reach the store or that was restored. So 8238ca04 adds two rules:

- The command infers no removal if a server has a later or rival edition, or has the same one and cannot take the next. In a fleet that has had no `apply`, the servers' own files must lack the name too.
- A server infers none while the cell's record carries a later edition than its own (`Context.in_fleet`). The record already had that number, for the retention.

Servers compare editions by number, so those rules could not order two rivals, or the files of a fleet that has had no `apply`.

## Removals are stated

A missing name is now never a removal. Each edition lists the servers that it or an earlier edit took out (`removed_by` in `editions/edition.py`), and only those are given up.
Before the first `apply`, a server keeps the same list from the edits of its own file. The two rules above stay, since a removed name may have been added again.

The other idea was for the record to carry the ids of the editions with the highest number. That would not have covered a rival with a higher number, or a fleet that has had no `apply`, and it would have changed the record.

## What it costs

A server that cannot take the latest edition may wait for a former candidate that was in fact removed. `recover` may need a removed server named in `--without`. Neither was measured.

Editions from before 0.7.0 list no removal. Theirs stand, since primaries and servers dropped those names at the time. If an old disk or a restored store brings one back, it counts as a silent former candidate until its text has expired, or the fleet file's `removed` names it.

## The tests

`tests/ops/test_old_desk.py` and `tests/sim/test_old_edition.py`.
