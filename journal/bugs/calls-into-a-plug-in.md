# Calls into a plug-in had no guard and no bound

State: partly fixed

Found by: the review of 0.3.0

## How it showed

- A plug-in's `piece` raised for one token, and the request stopped each server in turn.
- A request that crashed the engine restarted it 19 to 23 times, and other phones waited 17 s.
- A restart or a `slow_objection` that hung had no deadline, and SIGTERM did not end the server.
- An engine's workers outlived it and kept the accelerator, so it could not start again.
- A request that failed on a helper was silent for up to 29 s.

## What caused it

Only `verify` ran in a process of its own. The rest ran in the server, where an error stops it and a hang cannot be ended. A failed batch was halved until it passed, at a restart for each
half. A helper's empty verdict meant only that it lacked the text, so the primary prefilled the session again.

## The fix

- All of a plug-in's code runs in child processes, and every call and start has a deadline (`models/plugin/child.py`, `reader.py`).
- Each child has a process group, which is killed before a restart. A shell that leads the group kills it when the server ends.
- After a batch has cost a restart, its jobs run one at a time.
- A helper sends its verifier's objection with the verdict, and the primary has the session checked elsewhere ([why](sick-helper-ends-good-replies.md)). The last release ignores that field.

## What the first fix broke or missed

The tester of the clients found three things:

- Pieces were fetched 256 at a time while the server's loop waited, so a tokenizer that takes 11 ms stalled a cell for 7 s. A fetch now takes the piece that is needed, and others for only 1 ms.
- A template that loads for 3 s at its first use was killed before it was ever ready, and the cell never served. A start now tries each call once, under its own long deadline.
- A worker in a session of its own outlived the server. Workers are now also found by a variable that they inherit (`models/plugin/workers.py`). One that has neither that nor the group is still missed.

The tester of the core found that SIGTERM during a batch ended a server with status 70 and a traceback. Nobody read the error of the batch that the stop had cut short, so asyncio reported
it. It is now read and dropped (`test_work_that_a_stop_cuts_short_is_no_internal_error`).

The tester of expiry suspected, and a test showed, that a process which was killed or stopped twice in a row ended a good request, for good. Such an end now counts a quarter, and a server
forgets its blame after a minute. It cannot count for nothing, since a request can draw the kernel's killer every time. Such a request now costs five restarts.

The tester of the clients then found three more:

- A process that was killed while it loaded again stopped the server. Such a start is now tried four times (`test_a_process_that_is_killed_twice_while_it_loads_again_stops_no_server`).
- A gateway's loop fetched pieces from the process that was counting a prompt, so one text that hung `count` froze every stream for 5.7 s, and got a 500. Pieces now have their own process, and that text gets a 400
  (`test_a_gateway_spells_replies_while_a_prompt_is_being_counted`).
- After one reply with a token that had no piece, a gateway answered 500 to every chat. Its phone decoded that reply at each ask, to look for quotes. It is now left unquoted
  (`test_a_reply_that_cannot_be_decoded_is_tried_once_and_stops_no_later_ask`).

Other phones wait for both of a crashing request's restarts in one go: 4.5 s and, on a busy machine, 6.2 s with an engine that loads in 2 s. In 94839be the batch's new requests were put off for 2 s, so that replies under way had a turn between the two.
That halved the wait, and was undone. A request that then ran alone, long after the restart, could meet the next crash of an unsteady engine, and was blamed for it. Ending an innocent reply is worse than the wait.

A tester of hubs found, at 8abbf692, that a server still exited if its engine was killed during its *first* start. That load and the trial replies are now tried four times too
(`test_an_engine_that_is_killed_as_it_first_loads_or_gives_its_trial_replies_stops_no_server`). It costs nothing unless a process is killed. Nothing new was tried for what follows.

## Why no fix is possible

A request that ends or hangs the engine still costs two restarts on each server that tries it, and other phones wait for both.
In a fleet of three whose engine loads in 2 s, one such request cost six restarts in all, and 40 other phones waited up to 5.0 s.

The first cannot be avoided, since only running a request shows that it crashes the engine, and an accelerator has room for one copy of the model. It says only that some job of the batch
is to blame, or none, as when the kernel killed the process. Each of those jobs must get tokens or a final error. To give an error unproven would end innocent replies, so each runs alone, and
the guilty one costs the second restart. To run every new request alone at first would make the first crash proof, but would add a batch for each request, and still miss a crash in mid-reply.

Nor is a crash proof when the batch had one job. A process that has served for hours may end by its own fault, and the server sees the same in both cases until it runs the job again.
Blaming such a job at once was tried. It saves the second restart, and ends the innocent request of `test_one_crash_ends_no_request_even_if_it_was_alone_in_the_batch`.
So one restart is possible only by ending good replies, or by never running the batch's jobs again.

## The tests

`tests/plugin/test_failures.py`, `tests/plugin/test_in_gateway.py`, and `test_a_request_that_no_engine_can_answer_is_soon_ended_by_the_primarys_own` in `tests/sim/test_prefill.py`.
`test_a_request_that_crashes_the_engine_keeps_no_other_waiting_for_its_restart` is expected to fail, and shows what is left.

## What it cost

A server with a plug-in has two more processes that hold its tokenizer, and a third once a grammar has come. A gateway has two. An `Engine`'s `text` and its verifier no longer share a process with the server.

That attempt broke `test_failed_batches_and_crashes_change_no_token`. I first changed the test to give such a turn again. It then failed once in a full run, on a blamed request, which showed the fault. The test is as it was again.

## Left to try

A review found that the argument does not cover all that is left. The argument shows that one engine must restart twice, and not that other phones must wait for it.
At the first crash, the replies that were not in that batch could go to another server's verifier, while the suspects stay behind.
