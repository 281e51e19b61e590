"""Sending an answer or an error to a caller."""

import asyncio

from aiohttp import web

from draftcell.client import ClientError, DeniedError
from draftcell.client.patience import awake_timeout
from draftcell.client.phone import TOKEN_DENIED
from draftcell.gateway.answers import Answer
from draftcell.gateway.errors import ApiError, bad_key, from_client
from draftcell.gateway.events import stream
from draftcell.gateway.metrics import OK, MeteredRequest
from draftcell.gateway.riders import RIDER

TAKEN_WITHIN_S = 60.0  # for the part of a whole answer that the kernel has no room for


async def send(http: web.Request, answer: Answer, call: MeteredRequest, streamed: bool) -> web.StreamResponse:
    """A stream is sent here. A whole answer is only made, so that a slow reader holds no phone."""

    def failure(cause: ClientError) -> bytes:
        call.outcome = (error := api_error(http, cause)).code
        return answer.failure(error)

    def ended() -> None:
        call.outcome = OK

    try:
        if streamed:
            # In a task of its own, or each token would pass down through every coroutine that is waiting here.
            return await asyncio.create_task(stream(http, answer.events(), failure, ended))
        response, call.outcome = web.json_response(await answer.whole()), OK
        return response
    finally:
        answer.keep()


async def deliver(http: web.Request, response: web.StreamResponse) -> web.StreamResponse:
    """Send a whole answer while its request still counts against its rider's limits, and then let go of its text.

    aiohttp would wait for its reader for ever, and keep it for as long as the connection is idle.
    """
    if isinstance(response, web.Response) and not response.prepared:
        try:
            async with awake_timeout(TAKEN_WITHIN_S):
                await response.prepare(http)
                await response.write_eof()
        except OSError:  # the reader has gone, or has stopped reading
            if http.transport is not None:
                http.transport.abort()
        response.body = None
    return response


def api_error(http: web.Request, error: ApiError | ClientError | web.HTTPException) -> ApiError:
    if isinstance(error, web.HTTPException):
        return ApiError(error.status, "bad_request", f"{http.path}: {error.text}")
    if isinstance(error, DeniedError) and RIDER in http and str(error).startswith(TOKEN_DENIED):
        return bad_key(str(error))
    return error if isinstance(error, ApiError) else from_client(error)
