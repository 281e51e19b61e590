"""Who may call the gateway."""

import hmac
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field
from http import HTTPStatus

from aiohttp import hdrs, web

from draftcell.gateway.errors import REQUEST_ID, RETRY_AFTER_MS, SHOULD_RETRY, ApiError, bad_key
from draftcell.net.origins import LOCAL_HOST, listed

EXPOSED = hdrs.RETRY_AFTER, RETRY_AFTER_MS, REQUEST_ID, SHOULD_RETRY  # to web pages


def bearer_of(header: str) -> str | None:
    """The key or token in an Authorization header. HTTP lets the scheme have any case."""
    scheme, space, given = header.partition(" ")
    return given.lstrip(" ") if space and scheme.lower() == "bearer" else None


@dataclass(frozen=True)
class GatewayAccess:
    """Callers must present a key, if there are any. A web page must also be of a listed origin.

    If it takes `riders`, a caller with no key may present her phone token, which only the cell can check.
    """

    api_keys: Collection[str] = ()
    origins: Collection[str] = ()
    riders: bool = False
    _secret: bytes = field(default_factory=secrets.token_bytes, repr=False)

    def circle(self, http: web.Request, salt: str, rider: str = "") -> bytes:
        """The secret by which callers share cached text: those of this process with the same key and salt.

        A rider's goes by her name, since her token changes.
        """
        caller = repr((rider, "" if rider else bearer_of(http.headers.get(hdrs.AUTHORIZATION, "")), salt))
        return hmac.digest(self._secret, caller.encode(), "sha256")[:16]

    def allows(self, header: str) -> bool:
        """Whether a connection may send a body and stay open. A rider's is closed if the cell then denies her."""
        return self.has_key(header) or (self.riders and bearer_of(header) is not None)

    def has_key(self, header: str) -> bool:
        if not self.api_keys:
            return not self.riders
        given = (bearer_of(header) or "").encode(errors="replace")
        return any(hmac.compare_digest(given, key.encode()) for key in self.api_keys)

    def check(self, http: web.Request) -> str | None:
        """Returns the token that the cell must still check, if the caller may be a rider."""
        origin = http.headers.get(hdrs.ORIGIN)
        if origin is not None and not listed(origin, self.origins):
            message = "web pages are served only from origins that --allow-origin names, with --api-key if it is set"
            raise ApiError(HTTPStatus.FORBIDDEN, "forbidden", message)
        if http.path == "/health" or is_preflight(http):  # probes and preflights carry no key
            return None
        header = http.headers.get(hdrs.AUTHORIZATION, "")
        if not self.allows(header):
            raise bad_key("the API key is missing or wrong")
        if not self.has_key(header):
            if not http.path.startswith("/v1/"):
                raise bad_key(f"{http.path} is the operator's, and needs one of the gateway's own keys")
            return bearer_of(header)
        reads = http.method in (hdrs.METH_GET, hdrs.METH_HEAD)
        if reads and not self.api_keys and not LOCAL_HOST.fullmatch(http.host):
            # A page that has pointed its own name at loopback sends no Origin when it reads.
            raise ApiError(HTTPStatus.FORBIDDEN, "forbidden", "without --api-key, call it as localhost or 127.0.0.1")
        return None

    async def add_headers(self, http: web.Request, response: web.StreamResponse) -> None:
        headers = response.headers
        headers[hdrs.VARY] = hdrs.ORIGIN
        if (origin := http.headers.get(hdrs.ORIGIN)) is None or not listed(origin, self.origins):
            return
        headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
        headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = ", ".join(EXPOSED)
        if is_preflight(http):
            headers[hdrs.ACCESS_CONTROL_ALLOW_METHODS] = "GET, POST, PUT, DELETE"
            headers[hdrs.ACCESS_CONTROL_ALLOW_HEADERS] = http.headers.get(hdrs.ACCESS_CONTROL_REQUEST_HEADERS, "")
            headers[hdrs.ACCESS_CONTROL_MAX_AGE] = "600"


def is_preflight(http: web.Request) -> bool:
    return http.method == hdrs.METH_OPTIONS and hdrs.ORIGIN in http.headers
