# A phone could tell which grammar another had sent

State: fixed

Found by: the review of 0.3.0

## How it showed

A phone timed asks with six schemas, each with a prompt that was too long, so that none left a session. The schema that another phone had used was answered sooner.

## What caused it

The verdict of a grammar's trial was cached by the grammar's text, for all phones, and a trial started a Python. Two more things were shared in the same way: a matcher that was compiled
for one ask could go to any reply with that grammar, and a request that had been too slow to follow was refused at once to anyone who sent the same.

## The fix

A trial is now a fork, so it is cheap enough to make for every ask, and the cache and the spare matchers are gone. A new ask is never judged by the list of costly requests.

## The test that shows it

`test_what_one_phone_sent_changes_neither_the_work_nor_the_answer_for_another`, in `tests/models/test_grammar_bounds.py`. It counts trials, and does not time them.

## What it cost

A fork and one more compile for each ask. An app that repeats a grammar which is too slow to compile pays 0.2 s from its account each time.

## What failed, or was guessed wrong

A cache for each phone would also have closed it, but the verifier does not know who asks. Trials still share one thread, so a phone can tell that someone's grammar is being compiled, though not which.
