# A cell counts the riders who are on time

The promises start at admission. So after a surge, a cell could start 0.3 replies a second of a possible 2, while `status`, `/health` and every alert said that it was well.
The live page led with goodput and "Batch fill", which read 100% at a cell that had hundreds of seats left. Only the bench could say how many riders were kept waiting, from the phones' histories.

## What is counted

The bench's rule is that token n is due 2 + n / 5 s after the first ask. A primary already knew when each rider [first asked](first-token-from-the-ask.md), through refusals.
It now keeps one due time for each seat, and moves it on at each ack that is in time. A late reply's due time therefore stays in the past, and needs no flag. That is one comparison and one addition for each ack. Its cost was not measured.

Two ways to add these up were built, and run on simulated `surge` beside the bench's own figure, which was 68% for the whole run.

| Design | The cell's figure, every 10 s | Verdict |
| --- | --- | --- |
| Riders: the part of the last 30 s's phones that were never late in that time | 99, 99, 99, 80, 62, 52, 47, 44, 41, 39, 39% | Lost (015f10fe). A phone makes more than one request in that time, and any late one marks it. It also kept riders' names. |
| Requests: the part of those under way, or ended in the last 30 s, that were never late | 99, 99, 99, 89, 78, 71, 65, 62, 56, 58, 59% | Kept |

I had expected the first to be close, since its name is the plainer one. The second is still not the bench's figure. A long reply is under way for longer than a short one, so it weighs more, and the bench leaves out lateness that would have come after its run's end.

Considered and not built:

- **Counters, and a rate in Prometheus.** A request would count only when it ended. In a collapse few end, and `status` would need a window of its own all the same.
- **The phone's word for a reply that resumes.** A phone could then raise an alert by lying. So such a reply is judged as if it had just been asked, and a failover forgets who was late.
- **A concern,** as for a slow disk. Concerns are about one server, and `restart` and the badge act on them. Lateness is a line of `status` and an alert, and changes no exit code.

## The alert

It needs a tenth of a cell's requests, and at least five, for two minutes. The least count keeps one rider with a weak signal from paging anybody. Neither number was tuned on real traffic.
The limit is not a label of the alert, since a cell that passes between two limits would restart the two minutes each time. The summary looks up the limit that was reported most in that time.

## Seats left

They come from the count of turns, shares and CPU that admission uses. The cache and the line of prompts depend on the next prompt's length, so they cannot be given in seats. A cell that has just refused somebody therefore reports 0, whatever that count says.
The page does not add up the fleet's seats, since cells that share a verifier count the same ones. It gives the fullest cell.
