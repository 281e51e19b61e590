"""The OpenAI Agents SDK, with nothing changed but its base URL and its model."""

import agents
import pytest
from client.stub_cell import in_loop
from gateway.test_tools import a_token_is_a_byte, reciting  # noqa: F401

from draftcell.client import ToolCall
from draftcell.models.tools import call_text


@pytest.mark.parametrize("streamed", [False, True])
@in_loop
async def test_an_agent_runs_a_tool(monkeypatch, streamed):
    agents.set_tracing_disabled(True)  # or it would send each run to OpenAI
    async with reciting(call_text(ToolCall("departures", '{"station": "Zürich"}'))) as (cell, sdk):
        monkeypatch.setenv("OPENAI_BASE_URL", str(sdk.base_url))
        monkeypatch.setenv("OPENAI_API_KEY", "unused")

        @agents.function_tool
        def departures(station: str) -> str:
            cell.reply = [*b"It leaves at 9:15.", 0]
            return f"{station} 9:15"

        agent = agents.Agent(name="trip help", instructions="Help riders.", model="draftcell", tools=[departures])
        if streamed:
            run = agents.Runner.run_streamed(agent, "Next train?")
            async for _ in run.stream_events():
                pass
        else:
            run = await agents.Runner.run(agent, "Next train?")
        assert run.final_output == "It leaves at 9:15."
        assert "Zürich 9:15" in cell.requests[1].text
