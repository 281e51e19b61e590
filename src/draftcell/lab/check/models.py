"""In a fleet that changes its model, each session is judged by the one model that gave all that its phone was shown."""

from collections.abc import Mapping

from draftcell.lab.check.events import AckEvent, AskEvent, ModelEvent, StoredEvent
from draftcell.lab.check.replies import CheckedReply, shared_text


class Models:
    """Owns the seeds of the stand-ins that the history has named, and the requests that any of them may have begun."""

    def __init__(self, first_seed: int) -> None:
        self._seeds = {first_seed: None}
        self._asks: dict[str, tuple[AskEvent, str]] = {}

    @property
    def several(self) -> bool:
        return len(self._seeds) > 1

    def add(self, model: ModelEvent) -> None:
        self._seeds[model.seed] = None

    def asked(self, ask: AskEvent, prefixes: Mapping[str, str]) -> None:
        self._asks.setdefault(ask.session, (ask, shared_text(ask, prefixes)))

    def settle(self, reply: CheckedReply, ack: AckEvent) -> None:
        """Call before the ack is checked. Another model's target is taken only if it has every token shown so far."""
        if not self.several:
            self._asks.pop(reply.session, None)
        elif ack.tokens != reply.target(ack.position, ack.position + len(ack.tokens)):
            shown, text = reply.target(0, reply.shown), reply.target(0, ack.position) + ack.tokens
            if (other := self._maker(reply, text)) and other.target(0, len(shown)) == shown and not reply.wrong:
                reply.follow(other)

    def judge_of(self, reply: CheckedReply, stored: StoredEvent) -> CheckedReply:
        """A cell that its rider left before any token arrived may hold another model's reply."""
        return (self.several and self._maker(reply, stored.tokens)) or reply

    def saves(self, reply: CheckedReply, stored: StoredEvent) -> bool:
        """Such a copy is no use to the phone."""
        return not (self.several and reply.shown) or stored.tokens[:1] == [reply.first]

    def _maker(self, reply: CheckedReply, text: list[int]) -> CheckedReply | None:
        if reply.session not in self._asks:
            return None
        ask, prefix = self._asks[reply.session]
        replies = (CheckedReply(ask, seed, prefix) for seed in self._seeds)
        return next((each for each in replies if each.target(0, len(text)) == text), None)
