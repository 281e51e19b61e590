"""Keeps what a user types apart from the tokens that give a prompt its structure."""

import json
import re
import secrets
import unicodedata
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Container, Sequence
from functools import cached_property
from operator import itemgetter
from typing import Any

from tokenizers import AddedToken, Tokenizer
from tokenizers.models import WordLevel

from draftcell.errors import UserError

# A prompt travels as one string, in which a marker is spelled out. This noncharacter makes the next character plain
# text, which is how a message that spells a marker stays a message.
ESCAPE = "\ufdd0"
MOST_LAYERS = 32  # some normalisers report a marker too early, so that escaping there never breaks it

BYTE_PIECE = re.compile(r"<0x([0-9A-F]{2})>")
_BRACKETED = re.compile(r"\s*(<.+>|\[.+\])\s*")
_ESCAPED = re.compile(f"{ESCAPE}(.)", re.DOTALL)


class Markers:
    """Owns a vocabulary's markers: its control tokens, and added tokens such as `<tool_call>` that are in brackets
    or that the chat template spells. Other added tokens, such as runs of spaces, are ordinary text.
    """

    def __init__(self, tokenizer: Tokenizer, template: str, controls: Container[int]) -> None:
        self._tokenizer = tokenizer
        self._controls = controls
        self._markers: dict[int, AddedToken] = {
            number: token
            for number, token in tokenizer.get_added_tokens_decoder().items()
            if token.special or _BRACKETED.fullmatch(token.content) or _spelled_by(template, token.content)
        }
        # The vocabulary proper may list a marker too, and then finds it in plain text, however that was normalised.
        self._listed = {
            token.content: number for number, token in self._markers.items() if _lists(tokenizer, token.content, number)
        }
        # Ordinary text gives the unknown token too, for any character that the vocabulary lacks.
        self._only_by_spelling = set(self._listed.values()) - {_unknown(tokenizer)} if self._listed else set()
        firsts = (_folded(token.content.lstrip()[:1]) for token in self._markers.values())
        self._signs = {first for first in firsts if re.fullmatch(r"\W", first)}  # with which markers begin
        self._nonce = secrets.token_hex(16)
        # It has the added tokens and no vocabulary, so it only searches.
        self._finder = Tokenizer(WordLevel({self._nonce: 0}, self._nonce))
        self._finder.normalizer = tokenizer.normalizer
        self._finder.add_tokens(list(tokenizer.get_added_tokens_decoder().values()))
        self._found_ids = {self._finder.token_to_id(token.content): number for number, token in self._markers.items()}

    def escape(self, text: str, by_model: bool = False) -> str:
        """The model may write markers that show, such as `<think>`, so its own turns keep those."""
        text = text.replace(ESCAPE, 2 * ESCAPE)
        # The tokenizer's own search finds overlapping and normalised spellings, a layer at a time.
        for _ in range(MOST_LAYERS):
            starts = [
                end - len(text[start:end].lstrip())
                for number, start, end in self._find(text)
                if number in self._controls or not by_model
            ]
            if not starts:
                return text
            ends = [*starts[1:], len(text)]
            text = text[: starts[0]] + "".join(
                ESCAPE + text[start:end] for start, end in zip(starts, ends, strict=True)
            )
        raise UserError("a message spells one of the model's markers in a way that cannot be kept as text")

    def defused(self, escaped: str) -> str:
        """With the markers that it kept, and no other sign with which a marker could begin."""
        table = {ord(each): "?" for each in set(escaped) if _folded(each) in self._signs}
        parts, done = [], 0
        for _, start, end in self._find(escaped) if table else ():
            parts += [escaped[done:start].translate(table), escaped[start:end]]
            done = end
        return "".join(parts) + escaped[done:].translate(table)

    def published(self) -> list[dict[str, Any]]:
        """Each marker's spelling, whether it shows no text, and whether a normaliser may make it of other spellings."""
        normalised = self._tokenizer.normalizer is not None
        return [
            {"spelling": token.content, "control": number in self._controls, "loose": normalised and token.normalized}
            for number, token in sorted(self._markers.items())
        ]

    def count(self, prompt: str) -> Counter[int]:
        return Counter(number for number, _, _ in self._find(prompt))

    def controls_in(self, prompt: str) -> list[tuple[int, int, int]]:
        return [found for found in self._find(prompt) if found[0] in self._controls]

    def encode(self, prompt: str, places: Sequence[int] = ()) -> tuple[list[int], list[int]]:
        """The tokens, and how many of them end before each of the places in the prompt.

        An escaped spelling is split as ordinary text, and all else as the library would split it.
        """
        if ESCAPE not in prompt:
            tokens, cuts = _split(self._tokenizer, prompt, places)
            if not self._has_stray_marker(prompt, tokens):
                return tokens, cuts
        # Aliases are cut out before the text is normalised, which can change the blanks beside them.
        tokenizer, true_ids = self._aliased
        tokens, cuts = _split(tokenizer, *self._with_aliases(prompt, places))
        return [true_ids.get(token, token) for token in tokens], cuts

    def _has_stray_marker(self, prompt: str, tokens: list[int]) -> bool:
        """Whether the vocabulary made a marker where none is spelled, as it may of full-width brackets."""
        watched = self._only_by_spelling
        made = sum(token in watched for token in tokens) if watched else 0
        return made > 0 and made > sum(number in watched for number, _, _ in self._find(prompt))

    def _with_aliases(self, text: str, places: Sequence[int]) -> tuple[str, list[int]]:
        """The text with aliases for its markers and without its escapes, and where the places have moved to."""
        edits = [(start, end, self._alias(number)) for number, start, end in self._find(text)]
        edits += [(escape.start(), escape.end(), escape[1]) for escape in _ESCAPED.finditer(text)]
        parts, ends, shifts = [], [0], [0]
        for start, end, new in sorted(edits):
            parts += [text[ends[-1] : start], new]
            ends.append(end)
            shifts.append(shifts[-1] + len(new) - (end - start))
        moved = [place + shifts[bisect_right(ends, place) - 1] for place in places]
        return "".join(parts) + text[ends[-1] :], moved

    def _find(self, text: str) -> list[tuple[int, int, int]]:
        """The id, start and end of each marker that is not escaped."""
        found = self._finder.encode(_ESCAPED.sub(2 * ESCAPE, text))
        return [
            (self._found_ids[number], start, end)
            for number, (start, end) in zip(found.ids, found.offsets, strict=True)
            if number in self._found_ids
        ]

    def _alias(self, number: int) -> str:
        return f"<{self._nonce}{number}>"

    @cached_property
    def _aliased(self) -> tuple[Tokenizer, dict[int, int]]:
        """A tokenizer that knows each marker only by a name that nobody can guess, and the true id of each new one."""
        definition = json.loads(self._tokenizer.to_str())
        _rename(definition["model"], {spelling: self._alias(number) for spelling, number in self._listed.items()})
        true_ids = {}
        for token in definition["added_tokens"]:
            if token["id"] in self._markers:
                token |= {"content": self._alias(token["id"]), "normalized": False, "single_word": False}
            true_ids[token["content"]] = token["id"]
        tokenizer = Tokenizer.from_str(json.dumps(definition))
        return tokenizer, {new: true_ids[token.content] for new, token in tokenizer.get_added_tokens_decoder().items()}


def _folded(character: str) -> str:
    return unicodedata.normalize("NFKC", character)[:1]


def _split(tokenizer: Tokenizer, text: str, places: Sequence[int]) -> tuple[list[int], list[int]]:
    [encoding] = tokenizer.encode_batch([text], add_special_tokens=False)  # which lets other threads run
    offsets = encoding.offsets if places else []
    return encoding.ids, [bisect_left(offsets, place, key=itemgetter(1)) for place in places]


def _lists(tokenizer: Tokenizer, spelling: str, number: int) -> bool:
    """Whether the vocabulary makes this token of its spelling. It needs single characters and bytes for other text."""
    if len(spelling) == 1 or BYTE_PIECE.fullmatch(spelling):
        return False
    try:
        return [each.id for each in tokenizer.model.tokenize(spelling)] == [number]
    except Exception:  # the library has no narrower class for a character that it cannot spell
        return False


def _unknown(tokenizer: Tokenizer) -> int | None:
    model = json.loads(tokenizer.to_str())["model"]
    number: int | None = tokenizer.token_to_id(model["unk_token"]) if model.get("unk_token") else model.get("unk_id")
    return number


def _rename(model: dict[str, Any], names: dict[str, str]) -> None:
    """A Unigram model lists its vocabulary with scores, and the others map it to ids."""
    if isinstance(vocabulary := model["vocab"], list):
        model["vocab"] = [[names.get(spelling, spelling), score] for spelling, score in vocabulary]
    else:
        model["vocab"] = {names.get(spelling, spelling): number for spelling, number in vocabulary.items()}
    if "merges" in model:
        model["merges"] = [pair for pair in model["merges"] if names.keys().isdisjoint((*pair, "".join(pair)))]
    if model.get("unk_token") in names:
        model["unk_token"] = names[model["unk_token"]]


def _spelled_by(template: str, spelling: str) -> bool:
    return spelling in template and bool(spelling.strip()) and not spelling.strip().isalnum()
