# Admitted phones were left with no share after a change of primary

State: partly fixed

Found by: [the last check of the promises](../promise-checks.md)

## How it showed

1,120 phones wanted a cell that seats 1,000. After the primary was killed, or the power was cut, the new primary's first shares left out 34 and 16 admitted phones in two runs, for up to 5 s. No token was lost.

Once, in a small cell, a phone had no share for 0.14 s. Its rider had moved in a train while a server was paused, and that server's question about the session arrived late.

## What caused it

- A new primary guessed from the saved sessions which phones were admitted. But a reply that its phone has left looks like one that is running, and a finished reply may still owe its last ack.
  Where more than 1,000 phones had a recent session, the guess left out some that were admitted. The shaper's table would have told, but it came only in answer to the table that replaced it, and corrected only phones that had been given seats.
- When another cell asked for a session, the primary told the phone to resume in 0.3 s, and freed its seat in 0.3 s.

## The fix

- A new primary that cannot give every recent phone a share first asks the shaper for its table, by an amendment that the shaper must refuse. Each phone that held a share and has a recent session gets a seat, and keeps its share.
- If the shaper has restarted too, nothing is known. A phone that resumes then takes the share of an inherited seat whose phone has not come back.
- A question from another cell stops the reply, and leaves the seat for as long as any silent phone's. A rider who has really moved has usually said so already.

## The tests

The first four in `tests/sim/test_shares_kept.py`. Three of them use a cell of 20 seats.

The independent check was run with 1,100 phones on real processes. Before the fix, one run with kills and power cuts had 19 gaps, some of nearly 3 s. After it, that run and one with kills alone had none.
All three had late resumes, on a machine so busy that the check itself ran seconds late.

## What it cost

In an overfull cell the first shares of an epoch come one round trip to the shaper later. A shaper of 0.3.0 gives no table when it refuses, so there a phone can lack its share for one round trip.

A rider who moves with no word to the old cell keeps a seat there for up to 10 s, where it was 0.3 s.

## Seats that were kept for phones that had left

A reply that its phone has left looks on disk like one that is running. So if the shaper had restarted too, such phones could be given every seat, and an admitted one waited 11 to 12 s for them to lapse.
A phone that was left out now takes an inherited seat that nobody has claimed, and so may the phone that it displaces. Any other resume may once 5 s have passed. Newcomers never do, so this costs no refusal.
`test_it_gets_its_last_ack_in_time_although_phones_that_left_could_fill_every_seat` shows it.

## A late leave

An old link's resume and leave, delivered over 0.3 s apart, freed the seat of a phone that was on its way back. A leave within 5 s of taking a seat over now leaves it for as long as a silent phone's.
So a rider who really leaves just after a failover holds a seat for up to 10 s. That cost was not measured. The test is in `tests/sim/test_late.py`.

## A slow shaper

After the crash of a busy hub, two admitted phones had no share for up to 0.5 s. That was seen once, on real processes. Four real and nine simulated crashes of a hub, all short of CPU, did not repeat it.

Reading gave one cause that fits. A newcomer waited a second for the shaper to confirm its share, and was then admitted regardless. So was every newcomer of a primary that could not reach its shaper at all.

**The first fix (2c35bb3a) was undone.** It let a newcomer wait for as long as the shaper answered. Its tester used a shaper that answers more slowly than shares change. Changes queued without bound, and newcomers got neither a token nor a refusal: 5 were admitted in a minute, against 39.

The second has three parts:

- One message to the shaper is unanswered at a time, and later changes are merged. So a share is in force within two answers, however slow they are.
- A newcomer waits for that. Once the shaper has taken no change for 2.5 s, newcomers are refused, and the refusal and `status` name the shaper.
- A primary that has not heard its shaper for 9 s hands the cell to a standby whose probes are answered. That is long enough for a standby to say that it lacks the shaper too. The cell goes home once the home's probes are answered.

A cell whose shaper is down now admits nobody, where it used to pace its phones itself. A server cannot tell a stopped enforcer, which has removed its rules, from a crashed one, whose rules leave a newcomer no share.
A change can take one more round trip to the shaper. The effect of that on goodput was not measured.

The last five tests in `tests/sim/test_shares_kept.py` show it.

## What no primary can do

A rider who moves in while the shaper cannot be reached gets tokens, but no share until it can. No message can give one, and holding the reply back would break its 5 s as well. A test in `tests/sim/test_what_fixes_left.py` is expected to fail. So is one in `tests/sim/test_open_stops.py`, whose shaper takes 1.8 s to answer. There a resume could wait for its share, which has not been tried.

One traced phone had an unfinished reply, and why that one was left out was never found. The fix does not depend on which of a phone's sessions is looked at.

## What its tester found

With a shaper that answers in 1.5 s, a rider who moved in had no share for 1.9 s. A resume waits only 1 s for the shaper, and 3 s is left to try.
In two runs of two, a shaper that took 3 s failed each primary but passed the standbys' probes, so three cells made 13 handovers in a minute. Nobody was late.

A primary gave its shaper 2.5 s, and a probe gave it 4 s, so `tests/sim/test_slow_shaper.py` reached epoch 8 in a minute. A probe now fails after 2 s, which is sooner than a primary gives up, and the cell stays in epoch 1.
The longer wait for a resume was not tried, and that case has no test of its own.
