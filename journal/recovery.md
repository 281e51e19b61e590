# Surviving the loss of a KV cache

## The problem

A verifier with a cache can check only what it has prefilled. On `assistant`, 800 phones reach 150,000 tokens of live text by the first fault
and 170,000 by the second. One verifier prefills 10,000 a second, less its fixed costs and turns. With nothing done about it, the last phone
resumed 18 s after a kill. The promise is 5 s, and a lost helper earns no time at all.

## The designs

All four are one mechanism with parts switched off, so the losers are in the tree: `python benchmarks/recovery.py SCENARIO` runs them. The tables
are from the simulator at e8b8f97, with the packaged seeds. Goodput is before the first fault.

`assistant`: one cell, and two idle standbys.

| Design | Tokens/s | Of the ceiling | Last resume: kill, pause |
| --- | --- | --- | --- |
| Nothing | 3,767 | 92.1% | 18.0 s, over 20 s |
| **Warm** | 3,766 | 92.1% | 0.53 s, 1.26 s |
| Scatter | 5,079 | 124% | 4.40 s, 5.46 s |
| Both | 4,927 | 120% | 3.69 s, 1.44 s |

The scenario forbids lending, so only the first two rows count for it. The others pass the ceiling because idle standbys also lend their slots.

`assistant-fleet`: eight busy cells. The last column adds the kill of a busy helper one second after each fault.

| Design | Tokens/s | Of the ceilings | Refusals before a fault | Last resume: kill, pause | Worst with a second loss |
| --- | --- | --- | --- | --- | --- |
| Warm | 23,195 | 72.8% | 13,814 | 2.09 s, 2.70 s | |
| Scatter | 29,786 | 93.5% | 0 | 3.32 s, 4.23 s | 8.47 s |
| Both, 2 s cold | 29,357 | 92.1% | 0 | 2.68 s, 3.22 s | 5.95 s |
| Both, 1.5 s | 28,686 | 90.0% | 0 | 2.17 s, 3.02 s | 4.85 s |
| Both, 1.25 s | 28,271 | 88.7% | 0 | 1.93 s, 2.81 s | 4.35 s |
| **Both, 1 s** | 27,702 | 86.9% | 0 | 1.60 s, 2.41 s | 4.18 s |

At that commit all of the single-loss runs had some wait of 2.07 to 2.47 s outside the failovers. On real processes the one that I traced was the
return home, which is the third mistake below.

## The choice

Scatter alone is free and makes the 5 s, but only just, and not if a helper dies. Warm alone is free where standbys are idle. Where they are busy,
it costs a fifth of the goodput and fills the caches. So the server does both, and needs no setting: idle verifiers prefill everything, and busy ones only
what brings the cold text down to a bound.

The bound was first 1.5 s. That left 0.15 s with a second loss, so I gave up 1.3 points of goodput for 1.25 s. At 6b93808, on real processes on eight
cores, `assistant-fleet` gave 88.2%, with resumes of 2.15 and 3.25 s. Two more runs each lost a second primary twice: 1 s after a first, or 1.5 or 7 s after
it. Every promise held, the worst resume was 4.14 s, and the worst other wait was 1.95 s.

On [forty machines](forty-servers.md), two neighbours that were lost together then took 5.4 s. So the bound is now 1 s, for about 1.8 points more.

## How it works, and why

**The primary decides, and helpers only report.** A standby could warm itself from its own copy, with no messages. But six of eight helpers have no copy,
and then there would be two mechanisms. Each answer to a poll lists all that the helper holds of the cell. That is a few kilobytes four times a second,
and in return a lost message, a restart or a new primary needs no code.

**Which text is worth keeping warm.** A token costs the same to prefill whoever made it, and is of use until its session ends. So the order is by the
session's remaining life: the tokens still to come, over the phone's rate. A small gap is marked down, since each sequence costs four tokens' time.

**A cold session is prefilled first and lent afterwards.** One loan that did both would save about a batch. It would also stay out for seconds, and need
its own timeouts and partial answers. As it is, every loan is short.

**Due turns are pushed.** Lending used to wait for an offer, and a busy server never makes one. A session that only a helper can check is sent there after
0.55 s. That leaves the time to notice the helper's loss and prefill its sessions on the others.

**The cache's peak.** Reserving prompt and `max_tokens` for everyone would need about 300,000 tokens on `assistant`, by arithmetic, in a cache of 250,000. Not
reserving risks a cache that cannot hold its sessions, and then prefill eats the verifier. If all replies grow at one rate, the peak is easy to work out,
and in a steady crowd it is close to the present total. The server can always force equal rates with bare turns, so that peak is a safe test.

## What went wrong

1. **A resume started the 2 s.** A phone that resumes is shown any saved tokens that it missed. Those are new tokens, so its next wait is an ordinary one,
   though its text was cold for 3 s more. A resumed session now starts only when it can have a turn.
2. **I weighed cells by their running sessions.** Sessions on helpers were subtracted, though they had not started, so an heir gave the inherited cell's own
   sessions no turns for 7 s. Past 1.45 s the longest waits now go first, whatever the weights and the policy say.
3. **Many small gaps make a large one.** After a return home, each text lacked only a few dozen tokens at home, so all counted as cached there. Together they
   were 1.5 s of one verifier, while the estimate had divided them by seven. Real processes showed it as waits of 2.4 s.
4. **Prefill beside a check passed the queue.** A second failover's texts got in that way, and the first cell finished last: 4.3 s for three sessions, against
   2.7 s for the rest.
5. **A drop overtook its batch.** A prefix that the batch being planned would prefill was dropped for room, and the drop reached the verifier first. One chaos seed in
   some thousands found it. A random test of the cache against the stand-in now finds it on every seed.
6. **Idle lenders broke admission.** Sessions that took their spare slots were reserved on all three verifiers, and warming that they never had time for was
   counted as done. `assistant` with lending had 3,077 refusals, and has none before a fault now.
7. **Abandoned replies.** A new primary cannot tell which recent sessions were given up. In a small cache they filled the forecast, and an admitted phone was refused
   for 15 s. The independent check found that.
8. **A lone phone waited for a prefix that was already warm.** Helpers listed only sessions, and a prefix outlasts them. With 4 s of prefix, each
   first token took 0.53 s in the simulator, while the standby was asked and answered. Helpers now list their prefixes too, and it takes 0.06 s.
9. **A test passed by luck.** It said that a drain refuses nobody. But after the handover, text that only the leaving server holds counts as cold, and its heir refused new
   sessions for 6 s. Nobody had happened to ask in that time until a change of the wire format moved the run. New sessions now wait out a neighbour's drain.

I also expected a power cut to be the place for some cleverness. There is none to be had: `assistant` needs 19 s for 151,000 tokens, and the prefill alone is 15 s.

## The order in a batch

One planner (`engine/planner.py`) serves the stand-in and real models alike. It fills each batch in this order:

1. Turns that are due for other cells, if only this verifier has their text.
2. Prefill, in a chunk of 0.12 to 0.4 s. The chunk shrinks so that every session still has a turn every 1.35 s.
3. The turns that the [policy](../docs/scheduling.md) picks. A short prompt is prefilled with its first check.
4. Turns that packed neighbours send for spare slots.

While phones wait for a long prefill, other sessions get only the turns that are due, with no drafts. The server learns the costs of
prefill and of checks separately.
When room is needed, the cache drops unused prefixes first, then text that it was keeping warm.

## Not tried

- Sending a cache to another server. At 128 KiB a token it is more than the stations' links carry.
- Dropping the end of a text in place of all of it. It would help only in a cache that has overflowed, which admission prevents.
- Learning how far replies usually stop short of `max_tokens`. That would seat more phones whose apps ask for far too much, but the peak would no longer be safe.
