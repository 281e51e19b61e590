"""Exact, saved and once: every token in a history against the target model, worked out afresh."""

from array import array
from collections.abc import Mapping
from hashlib import sha256

from draftcell.lab.check.events import AckEvent, AskEvent, BatchText, StoredEvent
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import Scenario

VOCABULARY = 32_000
TOKEN_BYTES = 4


def text_tokens(text: str) -> int:
    return -(-len(text.encode()) // TOKEN_BYTES)


def _first_state(model_seed: int, ask: AskEvent, prefix_text: str) -> bytes:
    seeds = model_seed.to_bytes(8, "little") + (ask.seed % 2**64).to_bytes(8, "little")
    return sha256(seeds + (prefix_text + ask.prompt).encode()).digest()


class CheckedReply:
    """One session as its phone saw it, beside what the target alone would produce."""

    __slots__ = (
        "_state", "_target", "admitted_s", "asked_s", "cell", "committed", "epoch", "first", "length", "max_tokens",
        "moves", "phone", "progress_s", "prompt_tokens", "recorded", "session", "shared", "shown", "stored", "wrong",
    )  # fmt: skip

    def __init__(
        self, ask: AskEvent, model_seed: int, prefix_text: str = "", recorded: list[int] | None = None
    ) -> None:
        """The target is the hash, unless the reply was `recorded`."""
        self.session = ask.session
        self.phone = ask.phone
        self.cell = ask.cell
        self.shared = tuple(filter(None, (ask.prefix, ask.notice)))  # by name
        self.prompt_tokens = text_tokens(ask.prompt)
        self.max_tokens = ask.max_tokens
        self.asked_s = ask.t - ask.waited_s
        self.admitted_s: float | None = None
        self.progress_s = ask.t  # when the current wait began
        self.shown = 0
        self.first: int | None = None  # token that was shown
        self.committed = 0  # a bit for each position that a fresh ack has told of
        self.epoch = 0  # the latest in this cell to have sent it a new token
        self.moves: tuple[tuple[float, int], ...] = ()  # when its rider moved, and from which cell
        self.stored: int | None = None
        self.wrong: dict[int, int] = {}  # by position, the tokens shown that were not the target's
        self._state = _first_state(model_seed, ask, prefix_text)
        self._target = array("I", (recorded or [])[: ask.max_tokens])
        self.recorded = bool(recorded)
        self.length = len(self._target) or ask.max_tokens  # until an end token turns up

    def __str__(self) -> str:
        return f"session {self.session} of phone {self.phone}"

    def follow(self, other: "CheckedReply") -> None:
        """Take that one's target, which is another model's reply to the same request."""
        self._state, self._target, self.length = other._state, other._target, other.length

    def target(self, start: int, stop: int) -> list[int]:
        """The target's tokens at these positions, cut where the reply ends."""
        state, target = self._state, self._target
        for _ in range(min(stop, self.length) - len(target)):
            token = int.from_bytes(state[:8], "little") % VOCABULARY
            target.append(token)
            if token == 0:
                self.length = len(target)
                break
            state = sha256(state + token.to_bytes(4, "little")).digest()
        self._state = state
        return target[start:stop].tolist()


def shared_text(ask: AskEvent, prefixes: Mapping[str, str]) -> str:
    return prefixes.get(ask.prefix or "", "") + prefixes.get(ask.notice or "", "")


def open_reply(
    ask: AskEvent, scenario: Scenario, prefixes: Mapping[str, str], target: list[int] | None = None
) -> CheckedReply:
    line = recording.lines.get(ask.prompt) if (recording := scenario.recording) else None
    return CheckedReply(ask, scenario.seed, shared_text(ask, prefixes), line.reply if line else target)


def stated_reply(text: BatchText, asked_s: float, phone: int = -1, cell: int = -1) -> CheckedReply:
    """A session of which only lengths are known."""
    reply = CheckedReply(AskEvent(asked_s, phone, cell, text.session, "", 0, 0), 0)
    reply.prompt_tokens, reply.shared = text.prompt_tokens, tuple(name for name, _ in text.shared)
    return reply


def count_ack(reply: CheckedReply, ack: AckEvent) -> int:
    """Returns how many positions the phone had not seen before. It takes the tokens on trust."""
    position, shown, stop = ack.position, reply.shown, ack.position + len(ack.tokens)
    if 0 in ack.tokens and not reply.recorded:
        reply.length = min(reply.length, position + ack.tokens.index(0) + 1)
    if stop <= shown:
        return 0
    if not position and not shown:
        reply.first = ack.tokens[0]
    reply.shown = stop
    return stop - (shown if shown > position else position)


def check_ack(reply: CheckedReply, ack: AckEvent, verdicts: Verdicts) -> int:
    """Like `count_ack`, but against the target."""
    if not ack.tokens:
        return 0
    stop = ack.position + len(ack.tokens)
    if ack.position > reply.shown:
        verdicts.broken("saved", ack.t, f"{reply} had {reply.shown} tokens and was sent position {ack.position}")
    if ack.fresh and ack.position <= reply.length:
        positions = (1 << len(ack.tokens)) - 1 << ack.position
        if twice := reply.committed & positions:
            verdicts.broken("once", ack.t, f"{reply} had position {twice.bit_length() - 1} committed a second time")
        reply.committed |= positions
    target = reply.target(ack.position, stop)
    if reply.wrong or ack.tokens != target:
        _explain(reply, ack, target, verdicts)
    length, new = reply.length, count_ack(reply, ack)
    reply.length = length  # the target says where it ends
    return new


def _explain(reply: CheckedReply, ack: AckEvent, target: list[int], verdicts: Verdicts) -> None:
    for position, (token, right) in enumerate(zip(ack.tokens, target, strict=False), ack.position):
        before = reply.wrong.get(position, right)
        if position < reply.shown and token != before:
            verdicts.broken("once", ack.t, f"{reply} was shown {before} and then {token} at position {position}")
        if token != right:
            reply.wrong.setdefault(position, token)
            verdicts.broken("exact", ack.t, f"{reply} was shown {token} at position {position}, not {right}")
    if len(ack.tokens) > len(target):
        verdicts.broken("exact", ack.t, f"{reply} was shown tokens after its end at {reply.length}")


def check_stored(reply: CheckedReply, stored: StoredEvent, verdicts: Verdicts) -> None:
    target = reply.target(0, len(stored.tokens))
    if stored.tokens == target:
        return
    position = next((n for n, right in enumerate(target) if stored.tokens[n] != right), len(target))
    if stored.tokens[position] in target[:position]:
        verdicts.broken("once", stored.t, f"{reply} has an earlier token stored again at position {position}")
    verdicts.broken("exact", stored.t, f"{reply} has a token stored at position {position} that is not the target's")


def check_saved(reply: CheckedReply, t: float, verdicts: Verdicts) -> None:
    if reply.stored is None:
        if reply.admitted_s is not None:
            verdicts.broken("saved", t, f"{reply} was admitted and shown {reply.shown} tokens, but is not stored")
    elif reply.stored < reply.shown:
        verdicts.broken("saved", t, f"{reply} was shown {reply.shown} tokens, but only {reply.stored} are stored")
