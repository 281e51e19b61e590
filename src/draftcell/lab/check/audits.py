"""The two costliest checks, as passes of their own over a history file, so that other cores can make them."""

from pathlib import Path

from draftcell.lab.check import events
from draftcell.lab.check.caches import Caches
from draftcell.lab.check.models import Models
from draftcell.lab.check.replies import TOKEN_BYTES, CheckedReply, check_ack, check_stored, open_reply, stated_reply
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import Scenario


def audit_tokens(path: Path, scenario: Scenario) -> Verdicts:
    """Every token, shown or stored, against the target's."""
    verdicts, prefixes, replies = Verdicts(), dict[str, str](), dict[str, CheckedReply]()
    models = Models(scenario.seed)
    for event in events.read_history(path):
        if isinstance(event, events.AckEvent):
            if (reply := replies.get(event.session)) and reply.phone == event.phone:
                models.settle(reply, event)
                check_ack(reply, event, verdicts)
        elif isinstance(event, events.StoredEvent) and (reply := replies.get(event.session)):
            check_stored(models.judge_of(reply, event), event, verdicts)
        elif isinstance(event, events.AskEvent):
            replies.setdefault(event.session, open_reply(event, scenario, prefixes))
            models.asked(event, prefixes)
        elif isinstance(event, events.ModelEvent):
            models.add(event)
        elif isinstance(event, events.PrefixEvent):
            prefixes[event.name] = event.text
    return verdicts


def audit_caches(path: Path, scenario: Scenario, whole: bool) -> tuple[Verdicts, dict[str, int], set[events.BatchText]]:
    """Every batch against its verifier's cache. Also gives how far each session's checks came.

    A history that is not `whole` lacks requests, so this goes by what servers state of them, and gives that too.
    """
    verdicts, replies, stated = Verdicts(), dict[str, CheckedReply](), set[events.BatchText]()
    caches = Caches(verdicts, scenario.verifiers, replies)
    for event in events.read_history(path) if scenario.verifier.prefill_token_ms else ():
        match event:
            case events.BatchEvent():
                for text in () if whole else event.texts:
                    stated.add(text)
                    replies[text.session] = stated_reply(text, event.t)
                    caches.prefixes |= {name: "." * TOKEN_BYTES * tokens for name, tokens in text.shared}
                caches.add(event)
            case events.AskEvent() if whole:
                replies.setdefault(event.session, CheckedReply(event, scenario.seed))
            case events.PrefixEvent():
                caches.prefix(event)
            case events.FaultEvent():
                caches.fault(event)
            case events.RepairEvent():
                caches.repair(event)
    caches.check_sizes()
    for session in (
        () if whole else sorted({name for name, tokens in caches.produced.items() if tokens} - replies.keys())
    ):
        verdicts.broken("bench", scenario.duration_s, f"a verifier checked session {session} and never stated its text")
    return verdicts, caches.produced, stated
