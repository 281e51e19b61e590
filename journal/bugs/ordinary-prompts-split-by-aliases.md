# Hiding markers from a vocabulary changed ordinary prompts, and stopped some models

State: fixed

Found by: the tester of the engines' fixes

## How it showed

Both came with the fix for [typed markers](other-kinds-of-tokenizer.md), and neither was released.

- With a Unigram vocabulary, a normaliser that strips blanks, and role markers that are normalised, a plain chat prompt lost the blank before a marker. Replies differed from the library's, and one that 0.3.0 had saved half way changed course.
- A model did not start if a marker had a character that its vocabulary lacked, and it had no unknown token.

## What caused it

Every prompt of such a vocabulary was split by the copy of the tokenizer that knows markers by aliases. That copy cuts the text at each marker before normalising it. The library cuts at a normalised marker afterwards.

To learn whether the vocabulary lists a marker, its raw spelling was given to the library, which raises an error for a character that it cannot spell.

## The fix

A prompt with no escape is split by the model's own tokenizer. The copy is used only if the result has more listed markers than the prompt spells. The unknown token and the tokens for bytes do not count, since ordinary text gives them.

A spelling that the vocabulary cannot split is not listed.

## The tests

In `tests/models/test_tokenizer_kinds.py`: `test_a_prompt_with_no_typed_marker_is_split_as_by_the_library` and `test_a_marker_may_have_characters_that_the_vocabulary_lacks`.

## What it cost

A prompt in which the vocabulary makes a stray marker is split twice. As in 0.3.0, a prompt with a typed marker may have other blanks beside its normalised markers than the library would give it. Changing that would change saved replies.
