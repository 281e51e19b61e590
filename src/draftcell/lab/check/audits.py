"""The two costliest checks, as passes of their own over a history file, so that other cores can make them."""

from pathlib import Path

from draftcell.lab.check import events
from draftcell.lab.check.caches import Caches
from draftcell.lab.check.replies import Reply, check_ack, check_stored, open_reply
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import Scenario


def audit_tokens(path: Path, scenario: Scenario) -> Verdicts:
    """Every token, shown or stored, against the target's."""
    verdicts, prefixes, replies = Verdicts(), dict[str, str](), dict[str, Reply]()
    for event in events.read_history(path):
        if isinstance(event, events.Ack):
            if (reply := replies.get(event.session)) and reply.phone == event.phone:
                check_ack(reply, event, verdicts)
        elif isinstance(event, events.Stored) and (reply := replies.get(event.session)):
            check_stored(reply, event, verdicts)
        elif isinstance(event, events.Ask):
            replies.setdefault(event.session, open_reply(event, scenario, prefixes))
        elif isinstance(event, events.Prefix):
            prefixes[event.name] = event.text
    return verdicts


def audit_caches(path: Path, scenario: Scenario) -> tuple[Verdicts, dict[str, int]]:
    """Every batch against its verifier's cache. Also gives how far each session's checks came."""
    verdicts, replies = Verdicts(), dict[str, Reply]()
    caches = Caches(verdicts, scenario.verifiers, replies)
    for event in events.read_history(path) if scenario.verifier.prefill_token_ms else ():
        match event:
            case events.Batch():
                caches.add(event)
            case events.Ask():
                replies.setdefault(event.session, Reply(event, scenario.seed))
            case events.Prefix():
                caches.prefix(event)
            case events.Fault():
                caches.fault(event)
            case events.Repair():
                caches.repair(event)
    caches.check_sizes()
    return verdicts, caches.produced
