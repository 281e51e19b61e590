"""A Hugging Face tokenizer, its chat template, and what its model's files say ends a reply."""

import copy
import json
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, partial
from hashlib import sha256
from itertools import accumulate
from pathlib import Path
from typing import Any

from tokenizers import Tokenizer
from transformers import AutoTokenizer, PreTrainedTokenizerFast
from transformers.convert_slow_tokenizer import bytes_to_unicode

from draftcell.errors import UserError
from draftcell.models.chats import rendered
from draftcell.models.published import TEXT_FILE, TOKENIZER_FILE, ChatRules, text_file
from draftcell.models.real.files import ModelFiles
from draftcell.models.real.markers import BYTE_PIECE, Markers
from draftcell.models.text import ChatMessage, Tool, ToolCall, reply_text
from draftcell.models.thinking import TAGS
from draftcell.models.tools import call_text, described, spelled_out
from draftcell.protocol.wording import checksum

# A prompt that begins with this noncharacter gets no opening token, as when a chat template has none.
NO_OPENING = "\ufdd1"

CHECKED_PIECES = 4000
THINKING_SWITCHES = "enable_thinking", "thinking"  # as Qwen's templates and DeepSeek's call it

_BYTE_OF = {char: byte for byte, char in bytes_to_unicode().items()}


class RealText:
    """Owns the mapping between a model's text and its tokens, in both directions."""

    takes_grammars = True

    def __init__(self, files: ModelFiles) -> None:
        library = AutoTokenizer.from_pretrained(files.folder, trust_remote_code=False)
        if not isinstance(library, PreTrainedTokenizerFast):
            raise UserError(f"model {files.name}: its tokenizer must have a tokenizer.json")
        self.wrote_chats = False  # an app that sends only plain prompts may have any template
        self._name = files.name
        self._library = library
        self._switches: dict[str, bool] = {}
        self._switched: dict[bool, RealText] = {}
        definition = json.loads(library.backend_tokenizer.to_str()) | {"truncation": None, "padding": None}
        core = Tokenizer.from_str(json.dumps(definition))
        framed = core.encode("a")
        self._opening: list[int] = framed.ids[: framed.sequence_ids.index(0)] if 0 in framed.sequence_ids else []
        core.post_processor = None  # it would trim the tokens' offsets
        self._core = core
        self._blank = library.bos_token_id or library.eos_token_id or 0

        generation, config = (_read(files.folder / name) for name in ("generation_config.json", "config.json"))
        ends = [table.get("eos_token_id") for table in (generation, config, config.get("text_config") or {})]
        self.end_tokens = frozenset(token for named in (*ends, library.eos_token_id) for token in _listed(named))
        self.stop_strings: tuple[str, ...] = tuple(filter(None, _listed(generation.get("stop_strings"))))

        added = core.get_added_tokens_decoder()
        vocabulary = sorted(core.get_vocab().items())
        # The model's count of ids, for a server that has no weights. It often has spare ones beyond the tokenizer's.
        stated = (config.get("text_config") or config).get("vocab_size")
        self.vocabulary: int = stated or 1 + max(number for _, number in vocabulary)
        byte_level = _is_byte_level(definition["decoder"] or {})
        self._pieces = {
            number: _bytes_of(spelling, byte_level and number not in added) for spelling, number in vocabulary
        }
        if core.decoder is not None:
            self._check_pieces([number for _, number in vocabulary if number not in added])
        tags = {number for number, token in added.items() if token.content in TAGS}
        self.thinks = bool(tags) or any(tag in str(library.chat_template) for tag in TAGS)
        # Some models mark the tags of thinking as special, and many fine-tuned ones do not so mark their end token.
        special = {number for number, token in added.items() if token.special} - tags
        silent = special | (self.end_tokens & self._pieces.keys())
        spellings = {number: self._pieces.pop(number).decode(errors="replace") for number in sorted(silent)}
        self.controls: Mapping[str, int] = {
            added[number].content if number in added else spelling: number for number, spelling in spellings.items()
        }
        self._markers = Markers(core, str(library.chat_template), silent)

        # A drafter need only mean the same by each id. Servers must also split prompts and end replies alike.
        self.tokenizer = int.from_bytes(sha256(json.dumps(vocabulary).encode()).digest()[:6]) + 2
        splitting = [definition[part] for part in ("added_tokens", "normalizer", "pre_tokenizer", "model")]
        rules = [splitting, self._opening, self._blank, sorted(self.end_tokens), sorted(self.stop_strings)]
        self.digest = sha256(json.dumps(rules, sort_keys=True).encode()).hexdigest()
        chats = [library.chat_template, library.bos_token, library.eos_token, sorted(self.stop_strings)]
        self.template_sum = checksum(json.dumps([self.tokenizer, *chats], sort_keys=True))

    def chat_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool] = (), checked: bool = True) -> str:
        if not self._library.chat_template:
            raise UserError(f"model {self._name} has no chat template; send it plain prompts")
        self.wrote_chats = True
        uses_tools = tools or any(turn.calls or turn.role == "tool" for turn in messages)
        if uses_tools and not self._template_has_tools:
            messages, tools = spelled_out(messages, tools), ()
        prompt = self._render(messages, tools, checked)
        as_it_is = not prompt.startswith(NO_OPENING) and (
            not self._opening or self._opens(self._markers.encode(prompt)[0])
        )
        return prompt if as_it_is else NO_OPENING + prompt

    def unchecked_prompt(self, messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> str:
        """Much quicker, for finding places in a prompt. The template may have made a marker in it."""
        return self.chat_prompt(messages, tools, checked=False)

    def with_thinking(self, on: bool) -> "RealText":
        """The same text, whose chat template is told whether the model should think."""
        self.wrote_chats = True
        if on not in self._switched:
            switched = copy.copy(self)
            switched._switches = dict.fromkeys(THINKING_SWITCHES, on)
            self._switched[on] = switched
        return self._switched[on]

    def switched_prompts(self, messages: Sequence[ChatMessage], tools: Sequence[Tool]) -> list[str]:
        texts = self, self.with_thinking(True), self.with_thinking(False)
        return [rendered(text, messages, tools) for text in texts]

    def find_controls(self, prompt: str) -> list[tuple[int, int, int]]:
        """As `encode` would find them, in any spelling that the tokenizer takes, and not where they are escaped."""
        return self._markers.controls_in(prompt)

    def count(self, prompt: str) -> int:
        return len(self.encode(prompt))

    def piece(self, token: int) -> bytes:
        return self._pieces.get(token, b"")

    def encode(self, prompt: str) -> list[int]:
        """At least one token, since a model needs something to continue."""
        return self.encode_blocks((), prompt)[0]

    def encode_replies(self, replies: list[str]) -> list[list[int]]:
        """Many at once, and with no opening token."""
        return [each.ids for each in self._core.encode_batch_fast(replies, add_special_tokens=False)]

    def encode_blocks(self, blocks: Sequence[str], rest: str) -> tuple[list[int], list[int]]:
        """The tokens of all the text, and for each block a place near its end at which to cut them.

        A block's last token may merge with what follows, so the cut comes before it.
        """
        prompt = "".join(blocks) + rest
        skipped = prompt.startswith(NO_OPENING)
        ends = [max(end - skipped, 0) for end in accumulate(map(len, blocks))]
        tokens, cuts = self._markers.encode(prompt[skipped:], ends)
        opening = [] if skipped or self._opens(tokens) else self._opening
        tokens = opening + tokens or [self._blank]
        return tokens, [min(len(opening) + cut, len(tokens) - 1) for cut in cuts]

    def published(self) -> dict[str, bytes]:
        library = self._library
        rules = ChatRules(
            template=library.get_chat_template() if library.chat_template else None,
            template_with_tools=library.get_chat_template(tools=[]) if self._template_has_tools else None,
            variables=library.special_tokens_map,
            markers=self._markers.published(),
            opening="".join(library.convert_ids_to_tokens(self._opening)),
        )
        vocabulary = max(self._pieces, default=0) + 1
        return {TEXT_FILE: text_file(self, vocabulary, rules), TOKENIZER_FILE: self._core.to_str().encode()}

    def _check_pieces(self, tokens: list[int]) -> None:
        """A reply is shown, cut and constrained token by token, which gives the library's text only for some decoders.

        Decoders treat a text's first token apart, so that one is left out of the comparison.
        """
        whole = [token for token in tokens if self.piece(token).decode(errors="ignore").encode() == self.piece(token)]
        sample = whole[:: len(whole) // CHECKED_PIECES + 1]
        first, text = (self._core.decode(each, skip_special_tokens=False) for each in (sample[:1], sample))
        if text != first + reply_text(self, sample[1:]):
            raise UserError(f"model {self._name}: its tokenizer's decoder must be byte-level or like SentencePiece's")

    @cached_property
    def _template_has_tools(self) -> bool:
        """Whether it shows tools and their results, and writes a call just as `tool_grammar` would have it."""
        call = ToolCall("f", '{"a": 1}')
        chat = [ChatMessage("user", "q"), ChatMessage("assistant", "", (call,)), ChatMessage("tool", "the result")]
        try:
            prompt = self._render(chat, [Tool("f", "the description")])
        except UserError:
            return False
        return all(part in prompt for part in ("the description", call_text(call), "the result"))

    def _render(self, messages: Sequence[ChatMessage], tools: Sequence[Tool], checked: bool = True) -> str:
        """A template may delete or join text, and so make a marker of its parts. Of defused text it can make none."""
        markers = self._markers
        options: dict[str, Any] = {"tokenize": False, "add_generation_prompt": True, **self._switches}
        apply = partial(self._library.apply_chat_template, **options)
        try:
            offered = _changed(list(map(described, tools)), markers.escape)
            chat: list[Any] = [list(map(self._turn, messages)), offered or None]
            prompt, defused = str(apply(*chat)), _changed(chat, markers.defused) if checked else chat
            if defused != chat and markers.count(prompt) - markers.count(str(apply(*defused))):
                raise ValueError("it would make one of the model's markers of their text")
        except Exception as error:  # a template is a program, and odd tools can make it raise anything
            raise UserError(f"the chat template of {self._name} refuses these messages: {error}") from error
        return prompt

    def _turn(self, message: ChatMessage) -> dict[str, Any]:
        """As chat templates take one."""
        functions = [{"name": call.name, "arguments": _parsed(call.arguments)} for call in message.calls]
        calls = [{"type": "function", "function": function} for function in functions]
        given = {"role": message.role, "name": message.name, "tool_calls": calls}
        given |= {"reasoning": message.reasoning, "reasoning_content": message.reasoning}
        content = self._markers.escape(message.content, by_model=message.role == "assistant")
        escaped = {key: _changed(value, self._markers.escape) for key, value in given.items() if value}
        return escaped | {"content": content}

    def _opens(self, tokens: list[int]) -> bool:
        return tokens[: len(self._opening)] == self._opening


def _parsed(arguments: str) -> Any:
    """Arguments that are not JSON, as when a call was cut short, are shown as the text that they are."""
    try:
        return json.loads(arguments)
    except ValueError:
        return arguments


def _changed(value: Any, change: Callable[[str], str]) -> Any:
    """A JSON value with each of its strings changed."""
    if isinstance(value, dict):
        return {_changed(key, change): _changed(each, change) for key, each in value.items()}
    if isinstance(value, list):
        return [_changed(each, change) for each in value]
    return change(value) if isinstance(value, str) else value


def _read(path: Path) -> Any:
    return json.loads(path.read_bytes()) if path.exists() else {}


def _listed(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [] if value is None else [value]


def _is_byte_level(decoder: dict[str, Any]) -> bool:
    return decoder.get("type") == "ByteLevel" or any(map(_is_byte_level, decoder.get("decoders", ())))


def _bytes_of(spelling: str, byte_level: bool) -> bytes:
    """Vocabularies spell bytes in one of two ways: GPT-2's printable alphabet, or SentencePiece's."""
    if byte_level:
        return bytes(_BYTE_OF[char] for char in spelling) if _BYTE_OF.keys() >= set(spelling) else spelling.encode()
    if byte := BYTE_PIECE.fullmatch(spelling):
        return bytes.fromhex(byte[1])
    return spelling.replace("▁", " ").encode()
