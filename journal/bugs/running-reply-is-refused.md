# A running reply is refused when its phone changes link

State: open

Found by: a second checker, on [a hub held to two cores](hub-on-two-cores.md)

## How it shows

At 738804b7, in a run of 45 s with no fault or handover, six admitted replies were refused 14 s in, with "another link holds this phone's seat". Their phones asked again, and no wait passed 1.23 s.
But Resume allows only new sessions to be refused, and the app is told of the refusal. The 270 stations had 1,951 refusals with that reason; how many were of admitted replies was not recorded.

An earlier run on two cores failed the same checker, whose reason was not kept. It was probably this.

## What is known of the cause

A request may be [half a minute late](../late-messages.md), so one on an older link must prove that it is current. The server asks for that proof with a refusal. It also refuses a link that loses its seat to another.
Which of the two these phones met was not traced.

`draftcell check` has no rule against refusing an admitted session, so it passed the run.

## The test

`test_a_running_reply_that_goes_back_to_an_older_link_is_not_refused` in `tests/sim/test_repeated_resumes.py`, which is expected to fail.
