import asyncio
import contextlib
import ssl

import pytest
from client.stub_cell import in_loop

from draftcell.client import Client, Request, UnavailableError, phone_tls


def test_the_first_message_is_too_short_to_be_padded_and_servers_are_still_checked():
    context, up = phone_tls(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), up, server_hostname="harrow-on-the-hill.example").do_handshake()
    assert 100 < len(up.read()) < 300
    assert context.check_hostname and context.verify_mode == ssl.CERT_REQUIRED


@in_loop
async def test_a_handshake_that_is_cut_short_gives_a_reason_and_no_traceback(caplog):
    async def hang_up(reader, writer):
        await reader.read(1 << 16)
        writer.close()

    async with await asyncio.start_server(hang_up, "127.0.0.1", 0) as server:
        url = f"wss://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Client([url], "ada", patience_s=1) as client:
            with pytest.raises(UnavailableError, match="hung up during the handshake"):
                await client.ask(Request("Next train?", 1, 5)).admission()
    assert caplog.records == []
