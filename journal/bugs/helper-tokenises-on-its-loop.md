# A helper with a real model tokenises its guests' prompts on its event loop

State: open, and found only by reading

Found by: the author of [the phones' accounts](../accounts.md)

## What is known

A primary reads a new request off its loop. A helper that is sent the same text counts its tokens on its own loop, unless its engine is a plug-in. A phone's account bounds how often that happens, and not how long it takes.
No late token has been traced to it, and no fix has been tried.

## The tests

None, since the only effect is the time that a real tokenizer takes.
