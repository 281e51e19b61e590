import signal
import threading

import aiohttp
import pytest
from client.stub_cell import in_loop
from real_fleet import real_fleet

from draftcell.protocol import phone as wire

pytestmark = pytest.mark.cluster


@in_loop
async def hello_during_a_pause(url, process):
    process.send_signal(signal.SIGSTOP)  # its front takes links for a moment longer
    async with aiohttp.ClientSession() as http:
        threading.Timer(3, process.send_signal, [signal.SIGCONT]).start()
        async with http.ws_connect(url) as link:
            await link.send_bytes(wire.encode(wire.Hello(wire.VERSION, 0, "ada")))
            return await link.receive(timeout=30)


def test_a_hello_that_waited_for_a_paused_server_is_not_taken_for_a_flood(tmp_path):
    with real_fleet(tmp_path) as fleet:
        answer = hello_during_a_pause(fleet.settings.phone_url(fleet.settings.server("b")), fleet.servers["b"].process)
    assert answer.type is aiohttp.WSMsgType.BINARY, answer.extra
    assert isinstance(wire.to_phone.decode(answer.data), wire.Status)
