"""Failures as the OpenAI API reports them."""

import math
import re
from collections.abc import Callable, Mapping
from functools import partial
from http import HTTPStatus

from aiohttp import hdrs, web

from draftcell.client import ClientError, RefusedError, RequestError, UnavailableError
from draftcell.protocol.phone import REPLACED, SEAT_IN_USE
from draftcell.protocol.requests import NO_VERIFIER, OVER_CACHE, TOO_LONG
from draftcell.protocol.rules import CANNOT_CHECK, FINAL_CODES, PROMPT_OVER_LIMIT, reason_with

REQUEST_ID = "X-Request-Id"  # OpenAI's SDKs show it on every answer and error
RETRY_AFTER_MS = "Retry-After-Ms"
SHOULD_RETRY = "X-Should-Retry"  # which OpenAI's SDKs obey, whatever the status
RETRY_BUSY_S = 1.0
RETRY_UNAVAILABLE_S = 2.0
LONGEST_RETRY_S = 60.0  # that an SDK should sleep for by itself. Some obey any, and their app would hear nothing.
# LiteLLM and LangChain know this error by the words "prompt is too long", and not by its code.
EXCEEDS_CONTEXT = "The prompt is too long, and exceeds the context window"


class ApiError(Exception):
    def __init__(
        self, status: int, code: str, message: str, retry_s: float | None = None, param: str | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.retry_s = retry_s
        kind = "rate_limit_error" if status == 429 else "invalid_request_error" if status < 500 else "server_error"
        self.body = {"error": {"message": message, "type": kind, "param": param, "code": code}}

    def maker(self) -> Callable[[], "ApiError"]:
        """For an object that keeps an error to raise. Raising a kept one would make a cycle of both, with any text."""
        return partial(ApiError, self.status, self.code, str(self), self.retry_s, self.body["error"]["param"])

    def renamed(self, names: Mapping[str, str]) -> "ApiError":
        """Call the field at fault what another API calls it."""
        error = self.body["error"]
        if (old := error["param"]) is not None and old in names:
            error |= {"param": names[old], "message": re.sub(rf"^{old}\b", names[old], str(self))}
        return self

    def response(self) -> web.Response:
        """A cell spreads its retry times. Whole seconds would bunch them again, so OpenAI's SDKs get milliseconds."""
        headers: dict[str, str] = {}
        if self.retry_s is not None:
            headers[hdrs.RETRY_AFTER] = str(max(1, math.ceil(self.retry_s)))
            headers[RETRY_AFTER_MS] = str(math.ceil(1000 * self.retry_s))
        if self.retry_s is not None and self.retry_s > LONGEST_RETRY_S:
            headers[SHOULD_RETRY] = "false"
        if self.code == REPLACED:  # a retry would take the seat back
            headers[SHOULD_RETRY] = "false"
        return web.json_response(self.body, status=self.status, headers=headers)


def bad_field(name: str | None, message: str) -> ApiError:
    return ApiError(HTTPStatus.BAD_REQUEST, "bad_request", message, param=name)


def bad_key(why: str) -> ApiError:
    return ApiError(HTTPStatus.UNAUTHORIZED, "invalid_api_key", why)


def busy(why: str) -> ApiError:
    return ApiError(HTTPStatus.TOO_MANY_REQUESTS, "gateway_busy", why, RETRY_BUSY_S)


def from_objection(reason: str, grammar_field: str = "grammar") -> ApiError:
    """Why the limits or the model will never take a request, whose grammar was made from `grammar_field`."""
    reason = re.sub(r"^grammar\b", grammar_field, reason)
    if reason.startswith((TOO_LONG, OVER_CACHE)):
        return ApiError(HTTPStatus.BAD_REQUEST, "context_length_exceeded", f"{EXCEEDS_CONTEXT}: {reason}")
    field = re.match(r"(\w+) (must|may|is)\b", reason)
    return bad_field(field and field[1], reason)


def lacks_verifier(error: Exception) -> bool:
    """Such a cell is not full, but down."""
    return isinstance(error, RefusedError) and str(error).startswith(NO_VERIFIER)


def from_client(error: ClientError, grammar_field: str = "grammar") -> ApiError:
    if isinstance(error, RefusedError) and str(error).startswith(SEAT_IN_USE):
        return busy(SEAT_IN_USE)
    if lacks_verifier(error):
        return ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "cell_unavailable", NO_VERIFIER, RETRY_UNAVAILABLE_S)
    if isinstance(error, RefusedError):
        status = HTTPStatus.SERVICE_UNAVAILABLE if error.code in CANNOT_CHECK else HTTPStatus.TOO_MANY_REQUESTS
        return ApiError(status, error.code, str(error).removeprefix(reason_with(error.code, "")), error.retry_s)
    if isinstance(error, RequestError) and error.code == PROMPT_OVER_LIMIT:
        return ApiError(HTTPStatus.BAD_REQUEST, error.code, f"The prompt is too long: {error}")
    if isinstance(error, RequestError) and error.code in FINAL_CODES:
        return ApiError(HTTPStatus.BAD_REQUEST, error.code, str(error))
    if isinstance(error, UnavailableError):
        return ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "cell_unavailable", str(error), RETRY_UNAVAILABLE_S)
    if isinstance(error, RequestError) and error.code == REPLACED:
        return ApiError(HTTPStatus.CONFLICT, error.code, str(error))
    if isinstance(error, RequestError) and error.code == "bad_request":
        return from_objection(str(error), grammar_field)
    return ApiError(HTTPStatus.BAD_GATEWAY, "cell_error", str(error))
