"""A hub replaces a worker as often as that finds damage, even before it is ready."""

import asyncio
import sys
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from client.stub_cell import in_loop

from draftcell.errors import UserError
from draftcell.server.hub import DAMAGED, life
from draftcell.server.hub.crew import MOST_FAILED_STARTS, Crew


def exit_with(monkeypatch, status):
    monkeypatch.setattr(life, "PROGRAM", (sys.executable, "-S", "-c", f"import os; os._exit({status})"))


@in_loop
async def test_damage_is_no_failed_start_and_anything_else_still_is(monkeypatch):
    parent, statuses = SimpleNamespace(owner=MagicMock(), brief=lambda *_: None), iter([DAMAGED] * 6)

    def new_life(number):
        exit_with(monkeypatch, next(statuses, 1))
        return life.WorkerLife(parent, number, fronts=0)

    crew = Crew("hub", 1, new_life, [])
    try:
        await crew.start()
        with pytest.raises(UserError, match="has ended"):
            await asyncio.wait_for(crew.keep(0), 60)
    finally:
        await crew.lives[0].bury()
    assert crew.replaced == 5 + MOST_FAILED_STARTS
