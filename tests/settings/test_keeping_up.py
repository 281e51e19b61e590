"""A server that cannot take a later edition neither forgets that, nor holds requests for it."""

import asyncio
from types import SimpleNamespace

import pytest

from draftcell.editions.edition import Edition, FleetFile
from draftcell.errors import UserError
from draftcell.server.keeping_up import KeepingUp
from draftcell.server.later import EditionProgress, LaterEditions
from draftcell.settings import CellSettings, Fleet, ServerSettings, save_fleet


def test_it_stays_unfit_to_lead_when_the_server_with_that_edition_falls_silent():
    editions = SimpleNamespace(number=1, overtaken=True, ahead_of=lambda number: [])
    resources = SimpleNamespace(listener=SimpleNamespace(barrier=SimpleNamespace(down=False)))
    KeepingUp(SimpleNamespace(editions=editions, resources=resources), None)._progress = EditionProgress(2, stuck=True)
    for editions.number, stuck in (1, True), (2, False):
        editions.on_news()
        assert resources.outdated == stuck


def test_denials_count_as_obeyed_although_the_new_providers_keys_cannot_be_had(tmp_path):
    async def deny(denials):
        raise UserError("the provider does not answer")

    servers = tuple(ServerSettings(name=name, host=f"127.0.0.{at}") for at, name in enumerate("ab", 1))
    save_fleet(path := tmp_path / "fleet.toml", Fleet(servers=servers, cells=(CellSettings(id=0, home="a"),)))
    later = LaterEditions(tmp_path, file := FleetFile(path), Edition(file.shared, "1-a"))
    later.deny = deny
    later.add(Edition(file.shared, "2-b", ("1-a",)))
    with pytest.raises(UserError):
        asyncio.run(later.enforce())
    assert later.obeyed == 2
