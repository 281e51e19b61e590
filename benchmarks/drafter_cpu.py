"""What a real drafter costs its phones, and what it earns them, on a cell that is running.

    draftcell up --model HuggingFaceTB/SmolLM2-360M-Instruct
    python benchmarks/drafter_cpu.py --phones 1 --phones 16

The phones share one drafter's thread, as a gateway's do. Each count is run with no drafter too.
"""

import asyncio
import itertools
import secrets
import time
from pathlib import Path

import cyclopts
from model_prompts import DRAFTER

from draftcell.client import ChatMessage, Client, Request, load_drafter, load_text

QUESTIONS = Path(__file__).with_name("questions.txt").read_text().splitlines()
REPLY_TOKENS = 200


async def ride(client, text, questions, tokens, shows_drafts):
    async with client:
        for question in questions:
            request = Request(text.chat_prompt([ChatMessage("user", question)]), secrets.randbits(32), REPLY_TOKENS)
            async for update in client.ask(request).updates(drafts=shows_drafts):
                tokens += update.final


def main(
    *,
    server: str = "ws://127.0.0.1:7400",
    drafter: str = DRAFTER,
    phones: tuple[int, ...] = (1,),
    warmup_s: float = 5,
    seconds: float = 20,
    shows_drafts: bool = False,
) -> None:
    text = load_text(drafter)

    async def measure(count, drafting):
        tokens, questions = [], itertools.cycle(QUESTIONS)
        drafters = [load_drafter(drafter) if drafting else None for _ in range(count)]
        clients = [Client([server], secrets.token_hex(4), text=text, drafter=each) for each in drafters]
        riders = [asyncio.create_task(ride(client, text, questions, tokens, shows_drafts)) for client in clients]
        await asyncio.sleep(warmup_s)
        tokens.clear()
        began_s = time.process_time()
        await asyncio.sleep(seconds)
        cpu_s = time.process_time() - began_s
        print(
            f"{count} phones, {'drafting' if drafting else 'no drafter'}: {len(tokens) / seconds:.1f} tokens/s, "
            f"{cpu_s / seconds:.0%} of a core, {1000 * cpu_s / max(len(tokens), 1):.1f} ms of CPU a token",
            flush=True,
        )
        for rider in riders:
            rider.result() if rider.done() else rider.cancel()

    for count, drafting in itertools.product(phones, (False, True)):
        asyncio.run(measure(count, drafting))


if __name__ == "__main__":
    cyclopts.run(main)
