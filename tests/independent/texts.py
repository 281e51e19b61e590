"""A request's text: its blocks, and the passages that leave out what the cell should already have."""

import json
import subprocess
import sys
import zlib
from dataclasses import dataclass, field

from .record import ASK, COMPOSE

NAMED, BLOCKS, REPLY = range(3)
SPELLINGS = """import json; from draftcell.client import load_text
print(json.dumps([load_text("hash").piece(token).hex() for token in range(32000)]))"""


def spellings():
    """Each token's bytes. The protocol page defines them only by this call."""
    printed = subprocess.run([sys.executable, "-c", SPELLINGS], check=True, capture_output=True).stdout
    return [bytes.fromhex(each) for each in json.loads(printed)]


@dataclass
class Text:
    prompt: str
    blocks: list = field(default_factory=list)
    passages: list = field(default_factory=list)
    tail: str = ""  # what follows the passages
    version: int = 0

    @property
    def whole(self):
        return "".join(self.blocks) + self.prompt

    def ask(self, ticket, seed, max_tokens):
        if self.passages:
            return [COMPOSE, ticket, [self.tail, seed, max_tokens], self.version, self.passages]
        return [ASK, ticket, [self.prompt, seed, max_tokens, *([0, [], self.blocks] if self.blocks else [])]]


def with_prefix(name, version, prefix, prompt):
    return Text(prompt, [prefix], [[NAMED, name], None], prompt, version)


def next_turn(before, session_id, reply_text, question):
    blocks, quoted = [*before.blocks, before.prompt], reply_text.encode()
    passages = [[BLOCKS, session_id, 0, len(blocks)], None]
    passages += [[REPLY, session_id, 0, len(quoted), zlib.crc32(quoted)]] if quoted else []
    return Text(reply_text + question, blocks, passages, question, before.version)
