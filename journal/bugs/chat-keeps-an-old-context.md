# `draftcell chat` drops history that fits a new model's longer context

State: fixed

Found by: a tester of the clients, at ab1be14a

## How it showed

In one run on real servers, a chat filled a context of 256 tokens, and `switch-model` raised it to 1,024. A later question was then answered as if it were the chat's first. If no turn had filled the old context, the history was kept.

## What causes it

`Conversation` in `cli/chat.py` learns the context from a reply that fills it, and keeps that figure through a change of model.

## The fix

Each turn passes its wording on, and the conversation forgets the figure when that changes.

## What it cost

One more request for the first reply that fills the new context.

## The test

`test_history_that_fits_a_new_models_longer_context_is_kept` in `tests/client/test_chat.py`.
