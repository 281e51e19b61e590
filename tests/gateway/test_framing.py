"""An answer ends where HTTP says that it does. A proxy gives any further byte to the connection's next caller."""

import asyncio
from contextlib import closing

import pytest
from client.stub_cell import in_loop
from gateway.test_riders import for_riders

HEADERS = "Host: gateway\r\nAuthorization: Bearer right\r\n"
PATHS = "/v1/responses/{}?stream=true", "/v1/responses/{}", "/v1/models", "/v1/models/any", "/v1/nothing"


@pytest.mark.parametrize("path", PATHS)
@in_loop
async def test_no_answer_to_a_head_request_has_a_body(path):
    cells, served = for_riders([])
    async with served as (cell, sdk), asyncio.timeout(60):
        cells.append(cell)
        response = await sdk.responses.create(model="any", input="Hi")
        reader, writer = await asyncio.open_connection(sdk.base_url.host, sdk.base_url.port)
        with closing(writer):
            writer.write(f"HEAD {path.format(response.id)} HTTP/1.1\r\n{HEADERS}\r\n".encode())
            writer.write(f"GET /v1/models HTTP/1.1\r\n{HEADERS}\r\n".encode())
            await reader.readuntil(b"\r\n\r\n")
            assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"


@in_loop
async def test_a_stream_without_chunks_ends_its_connection_even_if_asked_to_keep_it():
    cells, served = for_riders([])
    async with served as (cell, sdk), asyncio.timeout(60):
        cells.append(cell)
        response = await sdk.responses.create(model="any", input="Hi")
        reader, writer = await asyncio.open_connection(sdk.base_url.host, sdk.base_url.port)
        with closing(writer):
            keep = f"HTTP/1.0\r\n{HEADERS}Connection: keep-alive\r\n"
            writer.write(f"GET /v1/responses/{response.id}?stream=true {keep}\r\n".encode())
            writer.write(f"GET /v1/models {keep}Connection: close\r\n\r\n".encode())
            assert (await reader.read()).count(b"HTTP/1.0 200") == 1
