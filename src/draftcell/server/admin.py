"""The admin port."""

import msgspec
from aiohttp import web

from draftcell.net.credentials import Credentials
from draftcell.server.node import Node


def admin_app(node: Node, credentials: Credentials) -> web.Application:
    def check(request: web.Request) -> None:
        if not credentials.allows("admin", request.headers.get("Authorization", "")):
            raise web.HTTPUnauthorized(text="this call needs an admin token\n")

    async def status(request: web.Request) -> web.Response:
        check(request)
        return web.Response(body=msgspec.json.encode(node.status()), content_type="application/json")

    async def sessions(request: web.Request) -> web.Response:
        check(request)
        stored = node.stored(int(request.match_info["cell"]))
        if stored is None:
            raise web.HTTPConflict(text="this server is not the serving primary of that cell\n")
        return web.Response(body=msgspec.json.Encoder().encode_lines(stored), content_type="application/jsonl")

    app = web.Application()
    app.add_routes([web.get("/status", status), web.get(r"/cells/{cell:\d+}/sessions", sessions)])
    return app
