# A plug-in's slow tokenizer stalled the server

State: fixed

Found by: the tester of the clients

## How it showed

A plug-in's `count` took 0.9 s for a prompt of 60 kB. One such request moved the cell through three more epochs, and other phones waited 1.9 s.

## What caused it

A new request was vetted in a process of its own, and that result was thrown away. The server's loop then waited for the same count, and so did the loop of each server that was sent the text.

## The fix

Vetting keeps the request's parts (`models/plugin/splits.py`). A server that is sent a long text reads it in a process that no new request uses, and does not hold it until that is done. The primary sends it again.

A server that takes a cell over does the same with each long prompt that it was never sent. The phone's seat is kept, and its resume waits until the count is there, while the others go on.

A standby also counts the prompts of running replies ahead of time, short ones too, so a takeover seldom finds one uncounted. It does so in that process, 0.1 s at a time.
The loop waits 50 ms at most for all the long prompts that come together, and earns that time back only by running.

## What was guessed wrong or missed

The tester of the gateway and the enforcer broke the first fix. The loop waited 50 ms for each count, so with 260 counts of 25 ms it waited for them all, and bystanders waited 7.5 s.
With counts of 70 ms the loop was free, but the long prompts' own phones waited up to 19 s. The simulator's test replaces the verifier's side, and saw neither.
Those counts also shared a queue with new requests, so a rider who moved in behind 200 of them waited 8 s.

It was thought that a session would need a state in which it has a seat and no size. An inherited seat is already that, until its phone resumes.

A request was vetted in the blocks that the server chose, but an engine with no cache was given it as it was saved. So the loop counted it again. Both now share one count.

## The tests

`test_the_loop_does_not_wait_for_a_long_prompt_to_be_counted` and the tests after it in `tests/plugin/test_failures.py`, and `tests/sim/test_slow_count.py`.
The last replaces that test's case "at a takeover", which asked the verifier for a size that nothing had yet counted, and so could never pass.

## What it cost

A text of over 4,096 characters may be warmed a poll later. A server has one more process for a plug-in's tokenizer.
Every server that holds a cell now runs a plug-in's `parts` once for each of its requests, and a resume's count may wait 0.1 s and one count behind that.
A standby that has only just caught up, or whose tokenizer cannot keep up with all its cells, still has prompts to count at a takeover. At first long ones were then counted one at a time, and short ones on the loop.
Short ones now come out of the loop's 50 ms too, and go to the reader once that is spent. While that reader is busy, the one for new requests takes saved prompts as well, so newcomers wait and no process is added.
`test_a_saved_prompt_is_not_counted_behind_a_slow_one` and `test_the_loop_does_not_count_one_short_prompt_after_another` in `tests/plugin/test_failures.py` show each.

A tokenizer that needs over 10 s for a cell's uncounted prompts still makes their own phones late. The engine's one process must read the same text to prefill it, so more readers would not help.

The tester of the counting ahead then found that 4,800 short requests pushed a running reply's count out of a standby's memory, and a takeover took 10 s again. A standby now renews those counts.
`test_requests_that_come_and_go_do_not_push_out_the_count_of_a_running_reply` shows it.
It renewed those of replies whose riders had left too, and enough of these would push out the rest. It now counts ahead only for replies that a takeover would keep a seat for:
`test_a_standby_keeps_no_count_for_replies_that_riders_have_left_since_they_would_crowd_out_the_rest`.

The new reader made `test_a_reading_process_that_is_killed_or_stopped_costs_no_request` fail once in a full run. By the code, a reader that is killed before it has reported that it is loaded fails its first call. A verifier now waits for its readers as it starts:
`test_a_verifier_is_not_used_before_all_its_readers_have_loaded`.

Only one of the four readers was started again when it ended. The others waited for their next call, which for saved prompts might be a takeover's. All are now looked at each second:
`test_every_reading_process_that_ends_is_started_again_before_it_is_needed`.
