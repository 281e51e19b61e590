"""What a web page may do with the gateway."""

import aiohttp
import pytest
from client.stub_cell import in_loop
from gateway.test_gateway import CHAT, raw, serving

APP, OTHER = "https://app.example", "https://pages.example"
KEY = {"Authorization": "Bearer right"}


@pytest.mark.parametrize("api_key", [None, "right"])
@in_loop
async def test_only_listed_origins_are_served(api_key):
    asks = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization,x-stainless-os"}
    async with serving(api_key=api_key, origins=[APP]) as (cell, sdk), aiohttp.ClientSession() as http:
        url = f"{sdk.base_url}chat/completions"
        for origin in (OTHER, "null", f"{APP}.pages.example"):
            for method in ("OPTIONS", "POST"):
                async with http.request(method, url, json=CHAT, headers=asks | KEY | {"Origin": origin}) as response:
                    assert (response.status, response.headers.get("Access-Control-Allow-Origin")) == (403, None)
        assert cell.heard == []
        async with http.options(url, headers=asks | {"Origin": APP}) as preflight:
            assert (preflight.status, preflight.headers["Access-Control-Allow-Origin"]) == (204, APP)
            assert preflight.headers["Access-Control-Allow-Headers"] == "authorization,x-stainless-os"
        for fields, status in [({"stream": True}, 200), ({}, 200), ({"n": 2}, 400)]:
            async with raw(sdk, json=CHAT | fields, headers=KEY | {"Origin": APP}) as response:
                assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (status, APP)
        async with raw(sdk, json=CHAT, headers={"Origin": APP}) as response:
            assert response.status == (401 if api_key else 200)


@in_loop
async def test_a_page_that_points_its_name_at_loopback_reads_nothing():
    async with (
        serving() as (_, sdk),
        aiohttp.ClientSession() as http,
        http.get(f"{sdk.base_url}models", headers={"Host": "pages.example"}) as response,
    ):
        assert response.status == 403
