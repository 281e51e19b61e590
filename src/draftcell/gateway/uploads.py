"""Taking a request's body from its connection, so that the connection keeps none of its text."""

from http import HTTPStatus

from aiohttp import web

from draftcell.client.patience import awake_timeout
from draftcell.gateway.bodies import MAX_BODY_BYTES
from draftcell.gateway.errors import ApiError, bad_field

STALLED_S = 30.0  # with no byte. A slow upload may take as long as it needs.


async def read_body(http: web.Request) -> bytes:
    """`http.read` would wait for ever, and leave a copy in the request, which an idle connection keeps."""
    body = bytearray()
    while not http.content.at_eof():
        try:
            async with awake_timeout(STALLED_S):
                body += await http.content.readany()
        except TimeoutError:
            message = f"the body stopped for {STALLED_S:g} s before its end, or is badly chunked"
            raise ApiError(HTTPStatus.REQUEST_TIMEOUT, "bad_request", message) from None
        except web.RequestPayloadError as error:
            error.__traceback__ = error.__cause__ = error.__context__ = None  # the request keeps it, and it the text
            raise bad_field(None, "the body is not encoded as its headers say") from None
        if len(body) > MAX_BODY_BYTES:
            message = f"{http.path}: Maximum request body size {MAX_BODY_BYTES} exceeded."
            raise ApiError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "bad_request", message)
    return bytes(body)


def drop_body(http: web.Request) -> None:
    """Of a request that was answered unread. aiohttp drops only what has yet to come."""
    if http.content.exception() is None:
        http.content.read_nowait()
