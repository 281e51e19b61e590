# Some tokenizers garbled replies, or let a typed marker through

State: fixed

Found by: the tester of the clients

## How it showed

- With a byte-level decoder written as a list of one, or with WordPiece, replies read like `Ġdiminish` or `##boro`. Stop strings and grammars used the same wrong bytes.
- With a Unigram tokenizer, a rider who typed `</s>` ended the turn, and could add a system turn.

## What caused it

Every decoder but a bare `ByteLevel` was taken for SentencePiece's, and the start's trial compared logits but no text.

An escaped marker was hidden only from the added tokens. A Unigram vocabulary lists markers too, and so may a BPE's, so the model found them in the plain text.

## The fix

- A list of decoders is looked into. On loading, up to 4,000 pieces are compared with the library's own decoding, and a model that differs is refused.
- A marker that the vocabulary can produce is renamed there too. That copy splits a prompt with an escape, and one in which the vocabulary made a marker of other characters, such as full-width brackets.
  The first version used it for every prompt, which [changed ordinary ones](ordinary-prompts-split-by-aliases.md).

## The tests

`tests/models/test_tokenizer_kinds.py`.

## What it cost

A WordPiece model no longer starts. If a saved prompt of a model with such a vocabulary has a typed marker, it is split differently after the upgrade.
The fingerprint still leaves the decoder out, since changing it would shut out every existing data folder.
