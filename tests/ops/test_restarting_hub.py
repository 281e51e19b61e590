"""A hub with nothing to drain may stop its workers before one of them has answered the order to restart."""

from types import SimpleNamespace

import pytest
from aiohttp.test_utils import TestServer
from client.stub_cell import in_loop

from draftcell.admin.client import AbsentError, AdminClient, AdminError
from draftcell.server.hub.admin import parent_app
from draftcell.settings import Fleet, ServerSettings


@pytest.mark.parametrize(("ending", "kind"), [(True, AbsentError), (False, AdminError)])
@in_loop
async def test_it_then_counts_as_gone_and_not_as_failed(ending, kind):
    parent = SimpleNamespace(crew=SimpleNamespace(ready=list, ending=ending))
    async with TestServer(parent_app(parent)) as port:
        hub = ServerSettings(name="hub", admin_port=port.port)
        async with AdminClient(Fleet(servers=(hub, ServerSettings(name="other")), cells=())) as admin:
            with pytest.raises(AdminError) as caught:
                await admin.call("POST", hub, "/restart")
    assert type(caught.value) is kind
