# A crowd with penalties makes a healthy verifier pass for a hung one

State: open

Found by: a tester of the engines

## How it shows

Three hundred riders asked a model with 152,000 token ids, each with `top_p` and a presence penalty. On 0.7.0 their cell changed servers six times in 40 s, and they waited for over 2 s. Greedy riders were served in time.

A real model whose cores are shared does the same, [with resumes of up to 26 s](../real-model-speed.md#what-admission-cannot-do).

## What causes it

Choosing such a token takes 7 ms, on one thread (`models/real/choice.py`). Admission goes by trial batches, which are greedy (`engine/probe.py`), so it seats far too many.
A batch then takes long enough to count as a hang. The cell moves to a server that is no quicker, and which must first prefill every text.

A fix would make that choice quick, and charge it at admission. None has been tried.

## The test

`test_a_crowd_whose_tokens_are_dear_to_choose_keeps_its_turns` in `tests/sim/test_open_crowds.py` is expected to fail. It gives the stand-in such a cost, so it shows the admission and not the real model's speed.
