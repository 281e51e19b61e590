# Relays: the phone says when it is cut off

## The problem

A primary [guessed a cut from silence](handover.md), and a slow upload is silent too. Every excuse for an upload delayed the mending of a real cut,
and every shorter one risked a futile handover. A cut of a minority was never noticed. In random runs this was the commonest failure left:
8 of 12 in one batch. Seed 1008710 was of the same kind.

## Options

| Option | Why not, or why |
| --- | --- |
| Count a message's bytes as they arrive | The bench's shaper and any TLS proxy deliver in large pieces. It also does nothing for a minority. Not built. |
| Phones complain to a standby, which takes over | A minority must then be able to move the cell, so a few liars could. Phones that are cut from different servers cannot all be served. Not built. |
| Standbys always say that they serve, and relay on demand | Released phones would use it, but would also take it after every blink of the primary, and never go back. Not built. |
| The primary offers a relay to each silent phone | The same, for every slow uploader. It misses idle phones. Not built. |
| **The phone asks a standby to relay** | Chosen (51cebc9). The phone hears the primary every second whatever it uploads, so it knows. |

A relay needs no election and no prefill, and a lie moves only the liar. Once most replies are relayed, the cell moves by a *planned* handover, which
breaks no promise. The wait before that doubles each time, so even a lying majority soon moves nothing.

The request is a field of `Alive`, not a new message, because a released standby closes a link on an unknown tag. That costs one byte in each sign of life.

## Results

The last phone's first token after the cut, simulated, one run each. Phones without relays are still judged by pings.

| Cut | Without relays | With |
| --- | --- | --- |
| 10 phones of 100 | None in 15 s | 2.09 s, and the cell stays |
| 640 of 800 | 3.24 s | 2.15 s |
| All 800 | 2.73 s | 2.15 s |
| All 6, padded drafts | 2.76 s | 2.07 s |
| 80 of 100, padded drafts | 4.09 s | 2.06 s |
| All 40, 16 kB prompts on 1.6 Mbit/s | None in 15 s | 1.90 s |

The standby's processor time for relaying a whole cell was not measured on real processes.

## What went wrong

- **A phone could stall for ever.** With two live links to one primary, an older `Resume` could arrive last and take the seat. The refusal to the other link
  overtook that link's own `Admit`, which was waiting for its save. So the phone thought that it was seated. The independent check and the random runs each found it.
  A phone now resumes again when it is admitted on another link of the epoch, and the server keeps the two messages in order.
- **A cut in a phone's first second** found no spare link, and the phone dialled only after 4 s: 1 failure and 9 near misses in 1,500 runs. It now dials at 1.5 s.
- **A cell could have gone home too soon.** The old primary counted the dead links, and a sample of nine pings can be lucky. It now closes those links, and a
  successor must have links to half of the sessions' phones.

## What is left

The pings could not be deleted, since phones of 0.1.0 ask for no relay. For them the first column above still holds, and prompts far longer than the
recent ones can still cause a futile handover. At 0.1.0 no cut was mended at all.

## Asking for a relay

Asking for a relay is quicker than waiting for one. To ask, set `relays` in `Hello`, and:

1. After 1.5 s of a session without hearing a primary, send `Alive` with `lost` on a live spare, unless you still hear the first of `servers`.
   Try each in turn, after as long as you have waited so far, or 5 s at most.
2. Switch to a `Status` with `relayed` if you still do not hear the primary.
3. Keep dialling the primary. Switch back at a `serving` `Status` of the same epoch without `relayed`.
4. A `Status` without `relayed` ends a relay; keep the link. After that or a close, ask again at once.
5. If `Admit` comes on another link of the primary's epoch, an older request took the seat. Send `Resume` again.
