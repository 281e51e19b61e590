"""Seconds to the first token, for a second turn and for riders who share a named prefix with a tool.

python benchmarks/second_turns.py [MODEL]
"""

import asyncio
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, Tool
from draftcell.settings import ModelSettings

MODEL = sys.argv[1] if sys.argv[1:] else "HuggingFaceTB/SmolLM2-135M-Instruct"
SYSTEM = "".join(f"Line {n} leaves from platform {n % 7} every {n % 9 + 3} minutes. " for n in range(110))
DOCUMENT = "".join(f"Rule {n} of my ticket allows {n % 5} changes in zone {n % 6}. " for n in range(95))
TOOLS = [Tool("departures", "The next trains", {"properties": {"station": {"type": "string"}}})]


async def turn(client, what, turns, tools=()):
    prefix, prompt = chat_blocks(text, turns, tools)
    request, began = Request(prompt, 1, 20, prefix=prefix), time.monotonic()
    pieces = [(time.monotonic() - began, piece) async for piece in client.ask(request).text()]
    print(f"{what:<28}{text.count(request.text):6} tokens {pieces[0][0]:6.2f} s")
    return ChatMessage("assistant", "".join(piece for _, piece in pieces))


async def main(fleet):
    async with fleet.client("ada", text=text, patience_s=120) as client:
        turns = [ChatMessage("user", DOCUMENT)]
        for number in (1, 2, 3):
            turns += [await turn(client, f"turn {number}", turns), ChatMessage("user", "And on Sundays?")]
    for number in range(1, 6):
        async with fleet.client(f"rider-{number}", text=text, patience_s=120) as client:
            turns = [ChatMessage("system", SYSTEM), ChatMessage("user", f"Next train on line {number}?")]
            await turn(client, f"rider {number}, prefix and tool", turns, TOOLS)


text = load_text(MODEL)
model = ModelSettings(name=MODEL, threads=2)
with TemporaryDirectory() as name, real_fleet(Path(name), "ab", model=model, prefixes={"help": SYSTEM}) as fleet:
    asyncio.run(main(fleet))
