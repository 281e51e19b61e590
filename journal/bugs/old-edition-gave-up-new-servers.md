# An old edition took new servers for removed ones

State: partly fixed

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

Servers compare editions by number, so they cannot order two rivals, or the files of a fleet that has had no `apply`. There a server still goes by its own settings for former candidates and sites.

## What it costs

A server that cannot take the latest edition may wait for a former candidate that was in fact removed. `recover` may need a removed server named in `--without`. Neither was measured.

## The tests

`tests/ops/test_old_desk.py` and `tests/sim/test_old_edition.py`.

## Left to try

The record could carry the ids of the editions with the highest number, and a server would infer no removal while one differs from its own. That would not cover a rival with a higher number, or a fleet that has had no `apply`. Time ran out, and it was not built.
