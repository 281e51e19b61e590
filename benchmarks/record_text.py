"""Records a scenario's `replies` and `corpus` for any pair of models, from the data set that `dialogues.py` names.

    python benchmarks/record_text.py DATA_SET OUT --target HuggingFaceTB/SmolLM2-360M-Instruct

It writes OUT/asked.jsonl and OUT/corpus.jsonl, from different dialogues. Replies are greedy. Either model may be a
plug-in, and the two must share a tokenizer. The target's end token trades ids with 2, which ends recorded replies.
"""

from functools import partial
from itertools import chain, islice
from pathlib import Path

import cyclopts
from dialogues import Chat, dialogues
from model_prompts import DRAFTER, TARGET

from draftcell.guess.tokens import encoder
from draftcell.lab.plan.texts import Exchange, TextRecorder, write_lines
from draftcell.models.base import Verifier
from draftcell.models.conformance import ConformanceTrial, Examiner
from draftcell.models.load import load_drafter, load_tried_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

AT_ONCE = 48
ASKED_EVERY = 5  # dialogues


async def answer(verifier: Verifier, chats: list[Chat], max_tokens: int) -> list[Exchange]:
    encode, exchanges = encoder(verifier.text), []
    for first in range(0, len(chats), AT_ONCE):
        requests = [Request(verifier.text.chat_prompt(chat), 0, max_tokens) for chat in chats[first : first + AT_ONCE]]
        replies = await Examiner(verifier, ConformanceTrial("recording", mixed=True), requests, None, 0).run()
        exchanges += [Exchange(r, encode(r.text), reply.tokens) for r, reply in zip(requests, replies, strict=True)]
        print(f"{len(exchanges)} of {len(chats)} replies", flush=True)
    return exchanges


async def main(
    data_set: Path,
    out: Path,
    *,
    target: str = TARGET,
    drafter: str = DRAFTER,
    asked: int = 640,
    corpus: int = 2500,
    max_tokens: int = 96,
    threads: int = 8,
) -> None:
    """`asked` and `corpus` are the most lines for each file."""
    found = dialogues(data_set)
    held_out = list(islice(chain(*found[::ASKED_EVERY]), asked))
    others = list(islice(chain(*(chats for at, chats in enumerate(found) if at % ASKED_EVERY)), corpus))
    out.mkdir(parents=True, exist_ok=True)
    verifier = await load_tried_verifier(ModelSettings(name=target, threads=threads, fixed_ms=0), RealClock())
    if load_drafter(drafter, threads).tokenizer != verifier.tokenizer:
        raise SystemExit(f"{drafter} and {target} have different tokenizers")
    recorder = TextRecorder(verifier.text, partial(load_drafter, drafter, threads))
    lines = await recorder.lines(await answer(verifier, held_out, max_tokens))
    write_lines(out / "asked.jsonl", lines)
    samples = await answer(verifier, others, max_tokens)
    write_lines(out / "corpus.jsonl", [{"reply": recorder.ids(sample.reply)} for sample in samples])
    steps = [(guesses, token) for line in lines for guesses, token in zip(line.guesses, line.reply, strict=True)]
    first, any_of = sum(g[0] == token for g, token in steps), sum(token in g for g, token in steps)
    print(f"The first guess is right at {first / len(steps):.0%} of positions, and one at {any_of / len(steps):.0%}")


if __name__ == "__main__":
    cyclopts.run(main)
