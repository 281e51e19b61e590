"""A station with no verifier, whose riders a plug-in answers on other servers."""

import asyncio

import pytest
from real_fleet import real_fleet

from draftcell.client import Request, RequestError, load_text
from draftcell.models.plugin.requests import UNREADABLE
from draftcell.settings import CellSettings, ModelSettings, RuleSettings

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("workers", [1, 2], ids=["alone", "hub"])
def test_a_prompt_that_the_tokenizer_fails_on_gets_an_error_and_stops_no_server(tmp_path, workers):
    (tmp_path / "orders").write_text("")
    model = ModelSettings(name=f"plugin:unruly:{tmp_path}", fixed_ms=5)
    cells = CellSettings(id=0, home="a"), CellSettings(id=1, home="a")

    async def ask(fleet, prompt):
        async with fleet.client("ada", text=load_text(model.name)) as client:
            return [token async for token in client.ask(Request(prompt, 1, 4))]

    with real_fleet(
        tmp_path,
        without_verifier="a",
        start_s=60,
        workers={"a": workers, "b": workers},
        model=model,
        cells=cells,
        rules=RuleSettings(max_prompt_tokens=100),
    ) as fleet:
        epoch = fleet.cell("a")["epoch"]
        for prompt in ("count raises", "parts exits"):
            with pytest.raises(RequestError, match=UNREADABLE):
                asyncio.run(ask(fleet, prompt))
        with pytest.raises(RequestError, match="the prompt has 101 tokens"):
            asyncio.run(ask(fleet, "?" * 101))
        assert len(asyncio.run(ask(fleet, "Next train?"))) == 4
        assert all(server.running for server in fleet.servers.values())
        assert fleet.cell("a")["epoch"] == epoch
