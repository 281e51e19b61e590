# A running reply is refused when its phone changes link

State: fixed

Found by: a second checker, on [a hub held to two cores](hub-on-two-cores.md)

## How it showed

At 738804b7, in a run of 45 s with no fault or handover, six admitted replies were refused 14 s in, with "another link holds this phone's seat". Their phones asked again, and no wait passed 1.23 s.
But Resume allows only new sessions to be refused, and the app is told of the refusal. The 270 stations had 1,951 refusals with that reason; how many were of admitted replies was not recorded.

`draftcell check` had no rule against refusing an admitted session, so it passed the run.

## What caused it

`Refuse` was the only way to make a phone repeat a request, so ten paths sent it to replies that had begun:

| The reply | Reasons |
| --- | --- |
| Must prove that its request is [not half a minute old](../late-messages.md) | Another link has the seat; two cells have different texts |
| Loses its seat | To another link; to another cell; for silence |
| Cannot go on yet | No room; no verifier of its model; a doubt; an old cell that has not answered; an overdrawn account |

Which of the two paths with that reason those six phones met was not traced.

## The options

| Option | Why not, or why |
| --- | --- |
| The client tells its app nothing | The wire still breaks the promise, and phones of 0.4.0 still report it. |
| A message with a new tag | Released phones close the link, so each would first have to say that it knows the tag, through relays too. |
| An empty ack, as in a long prefill | It is a sign of progress, so an app's patience would never run out. |
| Silence | A phone repeats only after 3 s, and never if it thinks that it has its seat. |
| Take the answer to a ping as proof | Spare links answer too, so the seat would go to a link that the phone has left. |
| An empty ack that leaves a gap | Chosen. Every released phone then resumes, unless it has a resume unanswered, and tells its app nothing. |

Only the last was built.

## The fix

That ack is called `Wait`, and has the reason in a further field. Only an ask for a session that is not in the seat is ever refused.

- A resume that cannot go on is held, and the primary tries it again when the phone would have. That lasts [while its link answers](held-move-stops-the-reply.md) and for 30 s at most, within which a phone repeats it.
- A link that must prove itself is pinged, and sent `Admit` and `Wait`. Its next resume follows the pong, so the proof is as before.
- A link that loses its seat is sent `Wait`. Two live apps with one session pass the seat at most four times a second, and both get the whole reply.
- A phone whose ask is refused just after another link has admitted it resumes at once.

`draftcell check`, and so the simulator, now fails a run in which an admitted session is refused. Histories record each `wait`, and the 2 s and 5 s count through it.
The two checkers were then compared rule by rule. Ours lacked one more: with no cache and no lending, a cell could have used several verifiers' time unnoticed.

## What was guessed wrong

At bdb89a8f a challenge could be answered at once, which saved 0.25 s. But an `Admit` on a link that is not in use makes a phone resume, and the independent check's phones often resume on six links together.
In `full-pool` one sent 200 requests a second, and then had no answer for 17 s, probably behind its own backlog. A phone is now challenged four times a second at most.
That run also reported lost tokens. The check had taken a later sign of progress for the ack that follows an `Admit`, where a `Wait` had followed it.

I had also taken every ask for a new request. But while a stalling primary holds an `Admit` back, its phone asks again on other links. At f048d4ad that still broke four of six runs of the hub on two cores, and four sessions of the 270 stations.
So that was probably the first cause too. An ask for the seat's own session now gets `Wait`, even before its admission, which could overtake a refusal. If the seat's link is then dead, the first token waits 3 s for the phone's repeat.

## What it costs

Where two cells have different texts that both fit the phone's hash, an `Admit` would end the move. So that proof waits for the phone's own repeat, after 3 s or more.
A phone of 0.4.0 that runs out of patience in mid-reply no longer learns the reason. It can also still report the refusal of an ask that another primary's late `Admit` has overtaken, which no server can know of.

## The tests

`tests/sim/test_repeated_resumes.py`, partly with phones that take `Wait` for an ack, and a script in `tests/vectors/acks.json`.
