"""A plug-in's verifier and its processes keep no text of a session that has ended, even while they are idle."""

import asyncio
import sys
from functools import partial
from types import SimpleNamespace

import pytest
from heap import brief_memos, holders, outside_the_package  # noqa: F401
from plugin.test_failures import engine, job, vet  # noqa: F401
from real_fleet import until

from draftcell.models.conformance import verify
from draftcell.models.memo import digest
from draftcell.models.plugin import worker
from draftcell.models.plugin.child import Child
from draftcell.protocol.phone import Request, encode

pytestmark = pytest.mark.cluster


def test_an_idle_verifier_forgets_what_it_has_vetted_read_ahead_and_run(engine, brief_memos, monkeypatch):  # noqa: F811
    calls, call = [], Child.call
    monkeypatch.setattr(Child, "call", lambda child, data, *more: calls.append(data) or call(child, data, *more))

    async def script(verifier):
        held = partial(holders, (verifier, digest), "a private", beyond=outside_the_package)
        assert await vet(verifier, Request("a private question", 1, 9)) == ""
        assert verifier.objection(Request("a private question", 2, 9)) == ""
        await asyncio.to_thread(until, partial(verifier.at_hand, Request("a private question " * 300, 3, 9)))
        await verify(verifier, [ran := job("a private question")])
        assert held()
        verifier.forget(ran.session)
        await asyncio.to_thread(until, lambda: not held() and encode(([ran.session], [])) in calls)

    engine.run(script)


def test_the_engines_process_does_not_keep_the_request_that_brought_a_shared_part():
    part = worker.JobStep(b"part", Request("a private question", 0, 9), 0, [], [], [], 0, 5, check=False)
    calls, kept = [encode(([], [part])), encode(([b"session"], []))], []

    def next_call():
        if not calls:
            kept.extend(holders(dict(sys._getframe(1).f_locals, server=None, verifier=None), "a private"))
            raise EOFError
        return calls.pop(0)

    verifier = SimpleNamespace(verify=lambda jobs: [[]], forget=lambda key: None)
    with pytest.raises(EOFError):
        worker.serve(verifier, SimpleNamespace(recv_bytes=next_call, send_bytes=len))
    assert kept == []
