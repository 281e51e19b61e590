# Who reads a request, when another server answers it

## The problem

A request is vetted by the primary that admits it, and may then be checked by any verifier of the pool. Until 0.8.0 a station with no verifier vetted nothing, and a helper took every guest on trust.
So [one long prompt crashed every verifier](bugs/long-prompt-crashes-every-verifier.md). Six scripts on real processes showed that and its relatives.

## What was chosen

**The reader is a class of its own.** `RealReader` and `PluginReader` are the halves of the two verifiers that need no weights. A station with no verifier loads the same class, so there is no second set of rules to keep in step.
`RealReader` needs only the tokenizer, llguidance and the vocabulary's size, which it takes from `config.json`.

**Limits come from the engine that answers.** A plug-in states its context only once its weights are loaded, and each verifier has a cache of its own size. So the primary takes both from its helpers' answers.
A request is an error only if no verifier of its engine that the primary has heard from could ever hold it. Otherwise it goes to one that could.

**A helper repeats only the quick part.** It checks the length and the token ids of every guest. It does the whole vetting, grammar and all, only when the primary says that it has another model's reader, as during `switch-model`.

**The model checks last.** A session with no token can be saved by one primary and resumed at another, which does not vet a resume. A folder of 0.7.0 may hold such a session. So `RealVerifier.submit` gives no token to a job that the model cannot take, and the session then ends as one does that a plug-in fails on.

## What was not

None of these was built, so there are no figures. The reasons come from reading the code.

| Option | Why not |
| --- | --- |
| Only helpers vet, and the station stays as it was | The station would still guess lengths, so it would refuse prompts that fit, and the rules would have no count. A prompt that hangs a tokenizer would reach shared servers. |
| Every helper vets every guest in full | A plug-in or a hub answers later, so the helper could not take the text in its answer to the order. The primary would send it again at its next review, up to 0.25 s later, for every first token. |
| The helper holds the order until it has vetted the text | Its answer could not show the room as taken, so more cells would spend the same room. |
| An objection to a running reply that outgrows a helper's cache | Two small helpers would end a reply that a large one could finish. Only a newcomer is turned away for that. |
| `AutoConfig` for the vocabulary and the context | It fails on an architecture that only vLLM knows, where such a station used to start. |

## What is left

If no verifier is in reach when a notice is published, its length is judged by `context_tokens` alone, or not at all for a plug-in. A rider who then asks with one that is too long gets an error.
