# With a real model, a power cut takes 11 s

State: open

Found by: a tester of the operator's tools, at 8abbf692

## How it shows

Two idle servers of SmolLM2-135M on four cores served again after 11.3 to 12.2 s in the tester's four cuts. The stand-in took 1.3 s.

## What causes it

A start loads the model before anything else, and importing PyTorch and Transformers took 7.3 s of that. They bring a server from 936 modules to 3,590.

## Options

Neither was built. Recovering the cell while the model loads would save about the stand-in's 1.3 s at most, since a new token needs the model. Only a lighter runtime could fit in 5 s, and it would be another engine.

## The test

`test_a_real_model_at_most_doubles_the_modules_that_a_start_must_load` in `tests/ops/test_work_before_serving.py` is expected to fail.
