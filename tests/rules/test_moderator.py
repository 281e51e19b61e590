"""Calls to a moderation service that closes connections, rejects texts or fails."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from draftcell.rules.moderation import ModerationOutcome
from draftcell.server import moderator as module
from draftcell.settings import ModerationSettings, RuleSettings


class Service:
    def __init__(self):
        self.texts, self.status_for, self.closes_used_connections = [], lambda text: 200, False
        self._used = set()

    async def answer(self, request):
        if self.closes_used_connections and request.transport in self._used:
            request.transport.close()
            return web.Response()
        self._used.add(request.transport)
        self.texts.append(text := (await request.json())["input"])
        return web.json_response({"results": [{"flagged": "bomb" in text}]}, status=self.status_for(text))

    async def outcomes(self, *texts):
        found = [asyncio.get_running_loop().create_future() for _ in texts]
        for text, future in zip(texts, found, strict=True):
            self.moderator.screen(self.settings, text, future.set_result)
        return [each.outcome for each in await asyncio.gather(*found)]


@asynccontextmanager
async def serving():
    service, app = Service(), web.Application()
    app.router.add_post("/", service.answer)
    async with TestServer(app) as server:
        service.settings = ModerationSettings(url=str(server.make_url("/")), timeout_s=4, when_down="allow")
        fleet = SimpleNamespace(rules=RuleSettings(moderation=service.settings))
        service.moderator = module.HttpModerator("a", lambda: fleet)
        try:
            yield service
        finally:
            await service.moderator.close()


def test_a_text_is_still_moderated_when_every_idle_connection_is_being_closed():
    async def run():
        async with serving() as service:
            await service.outcomes("one", "two", "three")
            service.closes_used_connections = True
            assert await service.outcomes("A bomb?") == [ModerationOutcome.FLAGGED]
            assert not list(service.moderator.concerns())

    asyncio.run(run())


@pytest.mark.parametrize("status", [400, 413, 422])
@pytest.mark.parametrize(
    ("status_for_others", "outcome"),
    [(200, ModerationOutcome.UNREADABLE), (429, ModerationOutcome.UNREADABLE), (None, ModerationOutcome.DOWN)],
)
def test_a_rejection_is_an_outage_only_if_a_harmless_text_is_rejected_too(status, status_for_others, outcome):
    async def run():
        async with serving() as service:
            service.status_for = lambda text: status if text == "hers" else status_for_others or status
            assert await service.outcomes("hers") == [outcome]
            assert bool(list(service.moderator.concerns())) == (status_for_others != 200)

    asyncio.run(run())


def test_a_failing_service_costs_no_tls_context_and_no_text_is_judged_by_an_earlier_failure(monkeypatch):
    async def run():
        async with serving() as service:
            service.status_for = lambda text: 503
            for _ in range(5):
                assert set(await service.outcomes(*["Lifts?"] * 10)) == {ModerationOutcome.DOWN}
            assert len(service.texts) == 50 and len(contexts) == 1
            service.status_for = lambda text: 200 if "bomb" in text else 503
            assert await service.outcomes("A bomb?") == [ModerationOutcome.FLAGGED]

    contexts = []
    monkeypatch.setattr(module, "client_context", contexts.append)
    monkeypatch.setattr(module, "LOOK_AGAIN_S", 3600)
    asyncio.run(run())


def test_the_concern_clears_though_no_rider_comes(monkeypatch):
    async def run():
        async with serving() as service:
            service.status_for = lambda text: 503 if text == "Lifts?" else 200
            await service.outcomes("Lifts?")
            assert list(service.moderator.concerns())
            async with asyncio.timeout(30):
                while list(service.moderator.concerns()):
                    await asyncio.sleep(0.01)

    monkeypatch.setattr(module, "LOOK_AGAIN_S", 0.5)
    asyncio.run(run())
