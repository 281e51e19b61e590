"""What tools, grammars and sampling rules cost, for small and large inputs: python benchmarks/decoding.py

A grammar is compiled and followed in a process of its own, so a token's time is by the clock, and compiling is that
process's CPU. Logits are random, and every reply that ends under a schema is parsed.
"""

import json
import time
from functools import partial

import numpy as np

from draftcell.client import Decoding, Request, Tool, json_grammar, load_text, tool_grammar
from draftcell.gateway.bodies import ChatBody, ReplyLimits
from draftcell.models.real.choice import Chooser
from draftcell.models.text import reply_text
from draftcell.models.tools import described

VOCABULARY = 49_152
text, rng = load_text("HuggingFaceTB/SmolLM2-135M-Instruct"), np.random.default_rng()


def schema(fields: int) -> dict:
    properties = {f"field_{number}": {"type": "string", "maxLength": 20 + number} for number in range(fields)}
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


def tools(count: int) -> list[Tool]:
    return [Tool(f"tool_{number}", "Looks something up.", schema(3)) for number in range(count)]


def timed(work):
    start = time.perf_counter()
    return work(), (time.perf_counter() - start) * 1000


def choosing(title: str, temperature: float, rules: Decoding | None) -> None:
    chooser, reply, times = Chooser(text, VOCABULARY, exact=True), [], []
    request = Request("", int(rng.integers(2**62)), 1000, temperature, decoding=rules)
    problem, compile_s = chooser.grammars.trial(rules.grammar) if rules and rules.grammar else ("", 0.0)
    assert not problem, problem
    while len(reply) < 1000 and not text.end_tokens & {*reply[-1:]}:
        token, ms = timed(partial(chooser.choose, b"", rng.normal(0, 3, VOCABULARY).astype(np.float32), request, reply))
        reply.append(token)
        times.append(ms)
    if "schema" in title and reply[-1] in text.end_tokens:
        json.loads(reply_text(text, reply))
    each = f"{np.mean(times):.2f} ms a token, {max(times):.1f} at most"
    print(f"{title:<34}{1000 * compile_s:>6.1f} ms to compile, {each}")


def preparing(tool_count: int, turns: int) -> None:
    call = {"id": "a", "type": "function", "function": {"name": "tool_0", "arguments": "{}"}}
    exchange = [
        {"role": "user", "content": "When is the next train?"},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "a", "content": "08:15"},
        {"role": "assistant", "content": "At 08:15."},
    ]
    body = json.dumps({"messages": exchange * turns + exchange[:1], "tools": list(map(described, tools(tool_count)))})
    took_ms = min(
        timed(lambda: ChatBody.parse(body.encode()).choices(text, ReplyLimits(256, 256)))[1] for _ in range(3)
    )
    print(f"The gateway, {tool_count} tools and {turns} earlier turns: {took_ms:.1f} ms to prepare")


choosing("greedy", 0, None)
choosing("temperature", 1, None)
choosing("temperature, top_k", 1, Decoding(top_k=40))
choosing("temperature, top_p", 1, Decoding(top_p=0.9))
for size in (2, 60):
    choosing(f"greedy, schema of {size} fields", 0, Decoding(grammar=json_grammar(schema(size))))
    choosing(f"greedy, a call of {size} tools", 0, Decoding(grammar=tool_grammar(tools(size), required=True)))
    choosing(f"greedy, text or {size} tools", 0, Decoding(grammar=tool_grammar(tools(size))))
for sizes in [(2, 0), (2, 10), (60, 0), (60, 10), (2, 100)]:
    preparing(*sizes)
