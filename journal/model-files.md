# Obeying a model's files

Four faults had one kind: something that a model's files say was accepted and then ignored. `tests/models/test_model_files.py` has a
test for each, which fails at 860d88a.

## Windows

The first verifier had no sliding window. It cut the context to the window, and looked for that only at the top of the configuration.
Gemma 3 keeps it under `text_config`, and the trial text of 20 tokens could not notice.

Looking one level down would have fixed that model, and left it a context of 512 or 1,024 tokens. So attention now takes the window.
The trial text runs 32 tokens past every setting that looks like a window or a chunk, wherever it is kept. A limit that attention does not
know, such as Llama 4's chunks, then fails the trial, and the refusal names it. That model still runs with `context_tokens` inside the chunk.
A trial of the whole context would need no list of names, but would add about 20 s to every start of a 360M model.

My first test of Gemma passed at 860d88a. With tied embeddings the tiny random model repeated one token whatever it read. The test now
first shows that widening the window changes the library's replies.

## Control tokens as stop strings

A control token shows no text, so no stop string could match it. Matching against every token's spelling would make `stop=["start"]` end
a reply at `<|im_start|>`. Now a control token is a symbol of its own, and only in a request whose stop strings spell it whole. The verifier
and the reader of a reply use one class for this.

## Markers that a user types

Only tokens marked special were escaped, and `<tool_call>` is not. Escaping every added token is wrong too: some vocabularies add runs of
spaces or ordinary words, and the ids would no longer be the library's. A marker is now an added token that is special, or is in brackets,
or is punctuation that the chat template spells. The price is that `<b>` in Gemma's vocabulary is split as text.

The old code cut an escaped prompt at its control tokens and encoded the pieces. That ignores a marker that swallows the spaces beside it.
Now the whole prompt is encoded once, by a copy of the tokenizer in which the markers have random names.

A prompt is one string, so the server cannot know that it came from a template that omits the opening token. Such a prompt begins with
U+FDD1. All other prompts are as they were, so released phones keep their replies.

## The hub

`from_pretrained` asks the hub for the newest commit at every start. That hung a restart when the hub was silent, and could change the
weights under saved sessions. Now the hub is asked only when the cache lacks the model, and every file comes from one commit.

The revision is not in the fingerprint, since a commit that edits the model card changes no reply. Nor is the configuration, whose keys
change with the library's release. The fingerprint has the trial's logits, which any setting that matters on a short text moves, and the
windows, which matter only on a long one.

## Bad files

Listing every read in the source found worse than tracebacks. A checkpoint with too few layers loaded, since the library fills in missing weights at random and only warns.
An etcd password from Notepad kept its byte order mark. UTF-16 with no mark is valid UTF-8, so prefixes and secrets were read with NULs in them. Small text files now go through
one function, which refuses and never guesses an encoding. OpenSSL and safetensors do not say which file failed, so after a failure each file is looked at in turn.

## Switching the model

After `switch-model`, an old server can change no record, so each SIGTERM waited out its 25 s, and a cell was dark for 53 s while three restarted in turn. Old servers could have exited
by themselves on seeing the switch, but with no supervisor that darkens a fleet before the operator has asked. So a stopping server reads the lineage, and stops at once if it has moved on.
