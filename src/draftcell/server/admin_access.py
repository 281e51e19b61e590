"""Who may call the admin port, and what a browser may do with it."""

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.errors import UserError
from draftcell.net.credentials import Audience, Credentials
from draftcell.net.origins import LOCAL_HOST
from draftcell.settings import ServerSettings

READERS: tuple[Audience, ...] = ("metrics", "admin")
LOOPBACK = ("127.0.0.1", "localhost")


def neighbours(node: Node) -> list[ServerSettings]:
    """This server, and those that share a cell with it. Their live pages may call each other."""
    names = {node.me.name, *(name for cell in node.cells.values() for name in cell.context.candidates)}
    return [server for server in node.resources.fleet.servers if server.name in names]


class AdminAccess:
    def __init__(self, credentials: Credentials, node: Node) -> None:
        self._credentials = credentials
        self._node = node

    def allows(self, request: web.Request, audiences: tuple[Audience, ...]) -> bool:
        header, fleet = request.headers.get("Authorization", ""), self._node.resources.fleet
        if fleet.secret_file is None:
            # Loopback is open to every page in the operator's browser. Such a page cannot add this header unasked,
            # and it gives itself away if it has pointed its own name at loopback.
            known = LOCAL_HOST.fullmatch(request.host) or fleet.url(request.host, "http") in self._origins()
            return bool(known) and (request.method in ("GET", "HEAD") or header.startswith("Bearer "))
        return any(self._credentials.allows(audience, header) for audience in audiences)

    def guard(self, handler: Handler, *audiences: Audience) -> Handler:
        async def guarded(request: web.Request) -> web.StreamResponse:
            if self._foreign_page(request):
                raise web.HTTPForbidden(text="only this fleet's own pages may call this port\n")
            if not self.allows(request, audiences):
                header = request.headers.get("Authorization", "")
                # A token has one audience, so the reason that does not name it is the telling one.
                reasons = [self._credentials.objection(audience, header) for audience in audiences]
                reason = min(reasons, key=lambda reason: "aud" in reason)
                text = f"this call needs a token for {' or '.join(audiences)}{reason and ': '}{reason}\n"
                raise web.HTTPUnauthorized(text=text, headers={"WWW-Authenticate": "Bearer"})
            try:
                return await handler(request)
            except UserError as error:
                raise web.HTTPConflict(text=f"{error}\n") from error

        return guarded

    async def add_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        """The live page of one server may read that of the others, which lets it follow a cell through a failover."""
        origins, headers = self._origins(), response.headers
        headers["Cache-Control"] = "no-store"
        headers["X-Content-Type-Options"] = "nosniff"
        if request.path == "/":
            sources = " ".join(origins)
            policy = f"default-src 'self'; img-src data:; connect-src 'self' {sources}; frame-ancestors 'none'"
            headers["Content-Security-Policy"] = policy
        elif request.path in ("/live", "/fleet") and (origin := request.headers.get("Origin")) in origins:
            headers["Access-Control-Allow-Origin"] = origin
            headers["Access-Control-Allow-Headers"] = "Authorization"
            headers["Access-Control-Max-Age"] = "600"

    def _foreign_page(self, request: web.Request) -> bool:
        origin = request.headers.get("Origin")
        return origin is not None and origin.partition("://")[2] != request.host and origin not in self._origins()

    def _origins(self) -> list[str]:
        """The admin URLs of this server and its neighbours. Those on this machine also answer to its usual names."""
        fleet, servers = self._node.resources.fleet, neighbours(self._node)
        servers += [replace(server, host=host) for server in servers if server.host in LOOPBACK for host in LOOPBACK]
        return list(dict.fromkeys(map(fleet.admin_url, servers)))
