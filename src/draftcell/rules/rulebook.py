"""All of the operator's rules, in the order in which a new request meets them. The dearest come last."""

from collections.abc import Sequence
from typing import Protocol

from draftcell.models.base import Verifier
from draftcell.models.notices import Notice
from draftcell.models.text import template_sum
from draftcell.ports import Clock
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.phone import Request
from draftcell.protocol.rules import (
    CONTENT_FLAGGED,
    MODERATION_UNAVAILABLE,
    PROMPT_OVER_LIMIT,
    REPLY_OVER_LIMIT,
    SYSTEM_PROMPT_UNCHECKED,
)
from draftcell.protocol.wording import Wording
from draftcell.rules.breach import Breach
from draftcell.rules.hourly import Hourly
from draftcell.rules.moderation import ModerationOutcome, Moderator, Screening, Wait
from draftcell.rules.system_prompt import SystemPrompt
from draftcell.sessions.session import Session
from draftcell.sessions.table import Table
from draftcell.settings import Fleet, ModerationSettings, RuleSettings

RETRY_S = 5.0
WAITING = Breach("", "the moderation service has yet to answer")  # no phone is told this
UNMODERATED = Breach(MODERATION_UNAVAILABLE, "the operator's moderation service does not answer", RETRY_S)
UNREADABLE = Breach(CONTENT_FLAGGED, "the operator's moderation service cannot read this request")
OTHER_TEMPLATE = Breach(
    SYSTEM_PROMPT_UNCHECKED,
    "this server cannot check for the operator's system prompt, since the cell's model has another chat template "
    "than its own",
    RETRY_S,
)


class RulesContext(Protocol):
    """What the rules need of the server around a cell."""

    fleet: Fleet
    verifier: Verifier
    moderator: Moderator | None  # with none, as in the simulator, a moderation service counts as down


class Rulebook:
    """Owns what one primary has worked out and counted. It reads the rules anew each time, so `apply` changes them."""

    def __init__(self, server: RulesContext, table: Table, notices: Sequence[Notice], clock: Clock) -> None:
        """`notices` are the cell's latest, which the caller keeps up to date."""
        self._server = server
        self._text = server.verifier.text
        self._notices = notices
        self._hourly = Hourly(table)
        self._screening = Screening(self._text, clock)
        self._system_prompt: tuple[Fleet, SystemPrompt] | None = None

    @property
    def in_force(self) -> bool:
        return self._server.fleet.rules is not None

    def breach(
        self, rider: str, request: Request, engine: EngineProfile, wait: Wait, now: float, requests: int = 1
    ) -> Breach | None:
        """What keeps a request that has been vetted from opening a session. It is WAITING if `wait` was called."""
        rules = self._server.fleet.rules
        if rules is None:
            return None
        return (
            self._over_a_cap(rules, request)
            or self._over_the_hours(rules, rider, now, requests)
            or self._without_system_prompt(rules, request, engine)
            or self._flagged(rules, rider, request, wait, now)
        )

    def opened(self, session: Session, now: float) -> None:
        """That request had no breach, and the cell has taken it."""
        rules = self._server.fleet.rules
        if rules is not None and rules.is_hourly:
            self._hourly.charge(session, self._prompt_tokens(session.head.request), now)

    def review(self, now: float) -> None:
        self._hourly.review(now)
        self._screening.review(now)

    def _prompt_tokens(self, request: Request) -> int:
        """They were counted while the request was vetted, so no tokenizer runs here."""
        return sum(part.tokens for part in self._server.verifier.parts(b"", request.laid_out()))

    def _over_a_cap(self, rules: RuleSettings, request: Request) -> Breach | None:
        """A reply's limit is refused and never lowered, since a session's id covers it."""
        if rules.max_reply_tokens is not None and request.max_tokens > rules.max_reply_tokens:
            return Breach(REPLY_OVER_LIMIT, f"the operator allows max_tokens of {rules.max_reply_tokens} at most")
        if rules.max_prompt_tokens is not None and (tokens := self._prompt_tokens(request)) > rules.max_prompt_tokens:
            message = f"the prompt has {tokens} tokens, and the operator allows {rules.max_prompt_tokens}"
            return Breach(PROMPT_OVER_LIMIT, message)
        return None

    def _over_the_hours(self, rules: RuleSettings, rider: str, now: float, requests: int) -> Breach | None:
        if not rules.is_hourly:
            return None
        return self._hourly.breach(rider, rules.requests_per_hour, rules.tokens_per_hour, now, requests)

    def _without_system_prompt(self, rules: RuleSettings, request: Request, engine: EngineProfile) -> Breach | None:
        if rules.system_prompt is None:
            return None
        fleet, text = self._server.fleet, self._text
        if not engine.wording.fits(Wording(template_sum(text))):
            return OTHER_TEMPLATE
        if self._system_prompt is None or self._system_prompt[0] is not fleet:
            self._system_prompt = fleet, SystemPrompt(text, rules.system_prompt, fleet.prefixes)
        return self._system_prompt[1].breach(request, self._notices)

    def _flagged(self, rules: RuleSettings, rider: str, request: Request, wait: Wait, now: float) -> Breach | None:
        if rules.moderation is None:
            return None
        if self._server.moderator is None:
            return _when_down(rules.moderation)
        finding = self._screening.finding(self._server.moderator, rules.moderation, rider, request, wait)
        if finding is None:
            return WAITING
        if finding.outcome is ModerationOutcome.PASSED:
            return None
        if finding.outcome is ModerationOutcome.DOWN:
            return _when_down(rules.moderation)
        if rules.is_hourly:
            self._hourly.charge_refused(rider, now)  # or she could try one wording after another for nothing
        if finding.outcome is ModerationOutcome.UNREADABLE:
            return UNREADABLE
        categories = f" ({', '.join(finding.categories)})" if finding.categories else ""
        return Breach(CONTENT_FLAGGED, f"the operator's moderation service has flagged this request{categories}")


def _when_down(settings: ModerationSettings) -> Breach | None:
    return None if settings.when_down == "allow" else UNMODERATED
