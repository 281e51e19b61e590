"""Who may call the gateway."""

import hmac
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field
from http import HTTPStatus

from aiohttp import hdrs, web

from draftcell.gateway.errors import RETRY_AFTER_MS, ApiError
from draftcell.net.origins import LOCAL_HOST, listed


@dataclass(frozen=True)
class Access:
    """Callers must present a key, if there are any. A web page must also be of a listed origin."""

    api_keys: Collection[str] = ()
    origins: Collection[str] = ()
    _secret: bytes = field(default_factory=secrets.token_bytes, repr=False)

    def circle(self, http: web.Request, salt: str) -> bytes:
        """The secret by which callers share cached text: those of this process with the same key and salt."""
        caller = repr((http.headers.get(hdrs.AUTHORIZATION, ""), salt))
        return hmac.digest(self._secret, caller.encode(), "sha256")[:16]

    def allows(self, header: str) -> bool:
        given = header.encode(errors="replace")
        return not self.api_keys or any(hmac.compare_digest(given, f"Bearer {key}".encode()) for key in self.api_keys)

    def check(self, http: web.Request) -> None:
        origin = http.headers.get(hdrs.ORIGIN)
        if origin is not None and not listed(origin, self.origins):
            message = "web pages are served only from origins that --allow-origin names, with --api-key if it is set"
            raise ApiError(HTTPStatus.FORBIDDEN, "forbidden", message)
        if http.path == "/health" or is_preflight(http):  # probes and preflights carry no key
            return
        if self.api_keys:
            if not self.allows(http.headers.get(hdrs.AUTHORIZATION, "")):
                raise ApiError(HTTPStatus.UNAUTHORIZED, "invalid_api_key", "the API key is missing or wrong")
        elif http.method in (hdrs.METH_GET, hdrs.METH_HEAD) and not LOCAL_HOST.fullmatch(http.host):
            # A page that has pointed its own name at loopback sends no Origin when it reads.
            raise ApiError(HTTPStatus.FORBIDDEN, "forbidden", "without --api-key, call it as localhost or 127.0.0.1")

    async def add_headers(self, http: web.Request, response: web.StreamResponse) -> None:
        headers = response.headers
        headers[hdrs.VARY] = hdrs.ORIGIN
        if (origin := http.headers.get(hdrs.ORIGIN)) is None or not listed(origin, self.origins):
            return
        headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
        headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = f"{hdrs.RETRY_AFTER}, {RETRY_AFTER_MS}"
        if is_preflight(http):
            headers[hdrs.ACCESS_CONTROL_ALLOW_METHODS] = "GET, POST, PUT, DELETE"
            headers[hdrs.ACCESS_CONTROL_ALLOW_HEADERS] = http.headers.get(hdrs.ACCESS_CONTROL_REQUEST_HEADERS, "")
            headers[hdrs.ACCESS_CONTROL_MAX_AGE] = "600"


def is_preflight(http: web.Request) -> bool:
    return http.method == hdrs.METH_OPTIONS and hdrs.ORIGIN in http.headers
