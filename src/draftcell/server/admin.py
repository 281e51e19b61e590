"""The admin port: what an operator may read, and the few things that an operator may ask for."""

from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from draftcell.errors import UserError
from draftcell.net.credentials import Audience, Credentials
from draftcell.server.node import Node

READERS: tuple[Audience, ...] = ("metrics", "admin")
CELL = r"/cells/{cell:[0-9]{1,10}}"


def admin_app(node: Node, credentials: Credentials, reload: Callable[[], object]) -> web.Application:
    def allowed(request: web.Request, audiences: tuple[Audience, ...]) -> bool:
        header = request.headers.get("Authorization", "")
        # A browser adds this header to no other site's request, so no web page can drain an open server.
        forgeable = request.method not in ("GET", "HEAD") and not header.startswith("Bearer ")
        return not forgeable and any(credentials.allows(audience, header) for audience in audiences)

    def guarded(handler: Handler, *audiences: Audience) -> Handler:
        async def guard(request: web.Request) -> web.StreamResponse:
            if not allowed(request, audiences):
                text = f"this call needs a token for {' or '.join(audiences)}\n"
                raise web.HTTPUnauthorized(text=text, headers={"WWW-Authenticate": "Bearer"})
            try:
                return await handler(request)
            except UserError as error:
                raise web.HTTPConflict(text=f"{error}\n") from error

        return guard

    def command(act: Callable[[web.Request], object]) -> Handler:
        async def handler(request: web.Request) -> web.Response:
            act(request)
            return await status(request)

        return guarded(handler, "admin")

    async def status(request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(node.status()), content_type="application/json")

    async def health(request: web.Request) -> web.Response:
        """Open to all, as probes carry no token. Only those who have one are told the reason."""
        if not (problem := node.problem()):
            return web.Response(text="ok\n")
        return web.Response(status=503, text=f"{problem if allowed(request, READERS) else 'unhealthy'}\n")

    async def sessions(request: web.Request) -> web.Response:
        stored = node.stored(_cell(request))
        if stored is None:
            raise UserError("this server is not the serving primary of that cell")
        return web.Response(body=msgspec.json.Encoder().encode_lines(stored), content_type="application/jsonl")

    app = web.Application()
    app.add_routes(
        [
            web.get("/health", health),
            web.get("/status", guarded(status, *READERS)),
            web.get(f"{CELL}/sessions", guarded(sessions, "admin")),
            web.post(f"{CELL}/recover", command(lambda request: node.recover(_cell(request)))),
            web.post("/drain", command(lambda _: node.drain())),
            web.delete("/drain", command(lambda _: node.undrain())),
            web.post("/reload", command(lambda _: reload())),
        ]
    )
    return app


def _cell(request: web.Request) -> int:
    return int(request.match_info["cell"])
