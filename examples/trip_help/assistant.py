"""A trip-help assistant for a cell with a real model. Each line of input is a turn of one conversation.

A line like `/notice No trains to Watford until 18:00.` does what the station's operator would in a disruption, and the
assistant then answers from that notice. `/notice` alone brings the timetable back.
"""

import argparse
import asyncio
import json
import secrets
import sys
import threading
import urllib.request
from concurrent.futures import Future
from datetime import datetime, timedelta

from draftcell.client import (
    CallReader,
    ChatMessage,
    Client,
    ClientError,
    Decoding,
    Notice,
    Request,
    Tool,
    chat_blocks,
    load_drafter,
    load_text,
    tool_grammar,
)
from draftcell.models.text import Text

# Made up, in place of a live feed: each destination's platform, and the minutes between its trains.
TIMETABLE = {"Baker Street": (5, 6), "Uxbridge": (4, 10), "Watford": (3, 15)}
DEPARTURES = Tool(
    "departures",
    "The next train to a station.",
    {"type": "object", "properties": {"to": {"enum": list(TIMETABLE)}}, "required": ["to"]},
)
# A grammar can shape plain text too. Left to itself, a very small model says that it has no live times.
ONE_SENTENCE = 'start: "The next train" /[^<.\\n]+/ "."'
MAX_TOKENS = 80
TURNS_KEPT = 4
TRIES = 4


def departures(to: str) -> str:
    (platform, every), now = TIMETABLE[to], datetime.now()
    leaves = now + timedelta(minutes=every - now.minute % every)
    return f"The next train to {to} leaves at {leaves:%H:%M} from platform {platform}."


def publish(admin_port: int, text: str) -> str:
    """Returns the version. Any server takes this call. A cell of `draftcell up` has no secret, so any token will do."""
    tools = [] if text else [{key: getattr(DEPARTURES, key) for key in ("name", "description", "parameters")}]
    url, body = f"http://127.0.0.1:{admin_port}/cells/0/notice", json.dumps({"text": text, "tools": tools}).encode()
    request = urllib.request.Request(url, body, {"Authorization": "Bearer -"}, method="PUT")
    with urllib.request.urlopen(request, timeout=10) as put:
        return str(json.load(put)["version"])


async def announce(client: Client, admin_ports: list[int], text: str) -> None:
    before = (await client.notice()).version
    for port in admin_ports * TRIES:  # a server may be down, or the cell may be changing servers
        try:
            version = await asyncio.to_thread(publish, port, text)
            break
        except OSError as error:
            trouble = error
            await asyncio.sleep(0.5)
    else:
        print(f"[not published: {trouble}]", flush=True)
        return
    while (await client.notice()).version == before != version:  # phones hear a moment after the operator does
        await asyncio.sleep(0.05)
    print("[published]", flush=True)


class Assistant:
    def __init__(self, client: Client, text: Text, system: str, may_skip_lookup: bool) -> None:
        self._client = client
        self._text = text
        self._system = system
        self._turns: list[list[ChatMessage]] = []
        self._notice = ""  # the version that those turns were answered under
        self._may_skip_lookup = may_skip_lookup

    async def answer(self, question: str) -> None:
        turn, notice = [ChatMessage("user", question)], await self._client.notice()
        notice = notice if notice.version else Notice(tools=(DEPARTURES,))  # nothing has been published yet
        runnable = tuple(DEPARTURES for tool in notice.tools if tool.name == DEPARTURES.name)  # it has no other
        notice = Notice(notice.version, notice.text, runnable)
        if notice.version != self._notice:  # a small model would repeat its old answers
            self._turns, self._notice = [], notice.version
        self._turns = [*self._turns[-TURNS_KEPT:], turn]
        calling = tool_grammar(notice.tools, required=not self._may_skip_lookup, parallel=False) if notice.tools else ""
        turn.append(await self._generate(notice, calling, may_call=bool(calling)))
        for call in turn[-1].calls:
            result = departures(**json.loads(call.arguments))  # the grammar allows no other name or arguments
            print(f"[departures({call.arguments}): {result}]", flush=True)
            turn.append(ChatMessage("tool", result))
        if turn[-1].role == "tool":
            turn.append(await self._generate(notice, ONE_SENTENCE))
        print(f"  (from {self._client.primary})", flush=True)

    async def _generate(self, notice: Notice, grammar: str, may_call: bool = False) -> ChatMessage:
        """The model's next message, whose text is shown as it becomes final. A failover is only a pause."""
        system = ChatMessage("system", notice.after(self._system))
        messages = [system, *(message for turn in self._turns for message in turn)]
        prefix, prompt = chat_blocks(self._text, messages, notice.tools)
        request = Request(prompt, secrets.randbits(63), MAX_TOKENS, prefix=prefix, decoding=Decoding(grammar=grammar))
        reader, said = CallReader(may_call=may_call), ""
        async for text in self._client.ask(request, new=True).text():
            for piece in reader.feed(text):
                if piece.call is None:
                    said += piece.text
                    print(piece.text, end="", flush=True)
        return ChatMessage("assistant", said, tuple(reader.calls) if reader.whole else ())


def next_line() -> Future[str]:
    """Read on a thread that Ctrl-C need not wait for, so that the loop keeps the links alive meanwhile."""
    line: Future[str] = Future()
    threading.Thread(
        target=lambda: line.set_result(sys.stdin.buffer.raw.readline().decode(errors="replace")), daemon=True
    ).start()
    return line


async def main(options: argparse.Namespace) -> None:
    text, drafter = load_text(options.model), load_drafter(options.drafter) if options.drafter else None
    ports = [options.port + 3 * number for number in range(3)]
    servers = [f"ws://127.0.0.1:{port}" for port in ports]
    async with Client(servers, f"rider-{secrets.token_hex(4)}", text=text, drafter=drafter) as client:
        if (system := (await client.prefixes()).get("trip-help")) is None:
            sys.exit("the cell has no prefix named trip-help: start it with --prefix trip-help=FILE")
        assistant = Assistant(client, text, system, options.may_skip_lookup)
        print(f"Ask about trains to {', '.join(TIMETABLE)}. Ctrl-D quits.", flush=True)
        while line := await asyncio.wrap_future(next_line()):
            if line.startswith("/notice"):
                await announce(client, [port + 2 for port in ports], line.removeprefix("/notice").strip())
            elif line.strip():
                await assistant.answer(line.strip())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-360M-Instruct", help="the cell's model")
    parser.add_argument("--drafter", help="a smaller model with the same tokenizer")
    parser.add_argument("--port", type=int, default=7400, help="as given to `draftcell up`")
    parser.add_argument("--may-skip-lookup", action="store_true", help="for a model that knows when to call a tool")
    try:
        asyncio.run(main(parser.parse_args()))
    except ClientError as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        sys.exit(130)
