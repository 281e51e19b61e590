"""A Hugging Face tokenizer and its chat template."""

import json
import re
from collections.abc import Sequence
from hashlib import sha256

from jinja2 import TemplateError
from tokenizers import Tokenizer, decoders
from transformers import AutoTokenizer, PreTrainedTokenizerFast
from transformers.convert_slow_tokenizer import bytes_to_unicode

from draftcell.errors import UserError
from draftcell.models.text import ChatMessage

# A prompt travels as one string, in which a control token is spelled out. This noncharacter makes the next
# character plain text, which is how a message that spells a control token stays a message.
ESCAPE = "\ufdd0"

_BYTE_OF = {char: byte for byte, char in bytes_to_unicode().items()}
_ESCAPED = re.compile(f"{ESCAPE}(.)", re.DOTALL)


class RealText:
    def __init__(self, name: str) -> None:
        library = AutoTokenizer.from_pretrained(name)
        if not isinstance(library, PreTrainedTokenizerFast):
            raise UserError(f"model {name}: its tokenizer must have a tokenizer.json")
        self._name = name
        self._library = library
        definition = library.backend_tokenizer.to_str()
        self._whole, self._plain = Tokenizer.from_str(definition), Tokenizer.from_str(definition)
        for tokenizer in (self._whole, self._plain):
            tokenizer.no_truncation()
            tokenizer.no_padding()
        self._plain.encode_special_tokens = True
        self._opening: list[int] = self._whole.encode("").ids
        self._blank = library.bos_token_id or library.eos_token_id or 0
        added = self._whole.get_added_tokens_decoder()
        self._controls = {token.content: number for number, token in added.items() if token.special}
        spellings = "|".join(map(re.escape, sorted(self._controls, key=len, reverse=True))) or "(?!)"
        self._needs_escape = re.compile(f"(?={ESCAPE}|{spellings})")
        self._escape_or_control = re.compile(f"{ESCAPE}.|({spellings})", re.DOTALL)

        vocabulary = sorted(self._whole.get_vocab().items())
        byte_level = isinstance(self._whole.decoder, decoders.ByteLevel)
        self._pieces = {
            number: _bytes_of(spelling, byte_level and number not in added)
            for spelling, number in vocabulary
            if spelling not in self._controls
        }
        # A drafter need only mean the same by each id. Servers must also split prompts in the same way.
        self.tokenizer = int.from_bytes(sha256(json.dumps(vocabulary).encode()).digest()[:6]) + 2
        self.digest = sha256(json.dumps(json.loads(definition), sort_keys=True).encode()).hexdigest()

    def chat_prompt(self, messages: Sequence[ChatMessage]) -> str:
        if not self._library.chat_template:
            raise UserError(f"model {self._name} has no chat template; send it plain prompts")
        turns = [{"role": self._escape(turn.role), "content": self._escape(turn.content)} for turn in messages]
        try:
            return str(self._library.apply_chat_template(turns, tokenize=False, add_generation_prompt=True))
        except (TemplateError, ValueError) as error:
            raise UserError(f"the chat template of {self._name} refuses these messages: {error}") from error

    def count(self, prompt: str) -> int:
        return len(self.encode(prompt))

    def piece(self, token: int) -> bytes:
        return self._pieces.get(token, b"")

    def encode(self, prompt: str) -> list[int]:
        """At least one token, since a model needs something to continue."""
        if ESCAPE in prompt:
            tokens = self._encode_escaped(prompt)
        else:
            tokens = self._whole.encode(prompt, add_special_tokens=False).ids
        if tokens[: len(self._opening)] != self._opening:  # a chat template spells the opening token itself
            tokens = self._opening + tokens
        return tokens or [self._blank]

    def _escape(self, text: str) -> str:
        return self._needs_escape.sub(ESCAPE, text)

    def _encode_escaped(self, prompt: str) -> list[int]:
        tokens, done = [], 0
        for match in self._escape_or_control.finditer(prompt):
            if match[1]:
                tokens += [*self._encode_plain(prompt[done : match.start()]), self._controls[match[1]]]
                done = match.end()
        return tokens + self._encode_plain(prompt[done:])

    def _encode_plain(self, text: str) -> list[int]:
        return list(self._plain.encode(_ESCAPED.sub(r"\1", text), add_special_tokens=False).ids)


def _bytes_of(spelling: str, byte_level: bool) -> bytes:
    """Vocabularies spell bytes in one of two ways: GPT-2's printable alphabet, or SentencePiece's."""
    if byte_level:
        return bytes(_BYTE_OF[char] for char in spelling)
    if byte := re.fullmatch(r"<0x([0-9A-F]{2})>", spelling):
        return bytes.fromhex(byte[1])
    return spelling.replace("▁", " ").encode()
