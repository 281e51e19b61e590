# A wrong tokenizer was no longer a denial

State: fixed

Found by: the full CI, at ab1be14a

## How it showed

An app that connects again on `DeniedError`, as the manual allows, ended with `OtherModelError` in a change of model. `chat --model` with another tokenizer than the cell's was answered by the cell's model, with no word of that.

## What caused it

Since 957b61d8 a cell names its model instead of denying the phone, so that a client can follow it. Its author had not run the tests of real models.

## The fix

With another tokenizer that error is both kinds. A command follows a cell to another tokenizer only if it was given no `--model`.

## What it cost

A gateway that was given `--model` must be started again after such a change, as in 0.5.0.

## The tests

`tests/models/test_real_switch.py`, and `test_replies_stay_exact_through_a_failover_and_strangers_are_refused` in `tests/models/test_real_cell.py`.
