"""The trial replies by which one engine is told from another."""

import asyncio
from contextlib import closing

import psutil
import pytest

from draftcell.models.base import Job
from draftcell.models.conformance import verify
from draftcell.models.plugin.interfaces import EngineError
from draftcell.models.plugin.verifier import PluginVerifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings


def load(name, **settings):
    return closing(PluginVerifier(ModelSettings(name=f"plugin:planted:{name}", fixed_ms=0, **settings), RealClock()))


def replies(name, earlier=(), **settings):
    async def run():
        with load(name, **settings) as verifier:
            return await verifier.rehearse(list(earlier))

    return asyncio.run(run())


def test_they_depend_on_the_engine_and_on_no_setting_or_earlier_reply(monkeypatch):
    monkeypatch.setenv("PLANTED_DRIVER", "newer")
    sound, odd = replies("Verifier"), replies("OnAnotherDriver")
    assert sound != odd
    assert replies("Verifier", max_batch=3) == replies("Verifier", cache_tokens=100) == sound
    assert replies("HasNoCache") == replies("FewSequences") == sound
    assert replies("Verifier", sound) == replies("Verifier", odd) == replies("Verifier", [[-1, 999]] * 8) == sound
    assert replies("OnAnotherDriver", sound) == odd


def test_an_engine_that_starts_again_with_other_replies_answers_nothing_more(tmp_path):
    (driver := tmp_path / "driver").write_text("")
    job = Job(b"session", Request("Hi", 1, 9), (), 0, [], prefill=2)

    async def after_a_kill(verifier):
        children = psutil.Process().children()
        (engine,) = [child for child in children if "draftcell.models.plugin.worker" in child.cmdline()]
        engine.kill()
        return (await verify(verifier, [job]))[0].tokens

    async def run():
        with load(f"OnAnotherDriver:{driver}") as verifier:
            await verifier.rehearse([])
            assert await after_a_kill(verifier) == list(b"T")
            driver.write_text("newer")
            with pytest.raises(EngineError, match="other trial replies"):
                await after_a_kill(verifier)

    asyncio.run(run())
