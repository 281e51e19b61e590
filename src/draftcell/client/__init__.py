"""What an app embeds: draft, send, resume."""

from draftcell.client.api import Client, Reply, Update
from draftcell.client.errors import (
    ClientError,
    ContradictionError,
    DeniedError,
    RefusedError,
    RequestError,
    UnavailableError,
)
from draftcell.protocol.phone import Finish, Request

__all__ = [
    "Client",
    "ClientError",
    "ContradictionError",
    "DeniedError",
    "Finish",
    "RefusedError",
    "Reply",
    "Request",
    "RequestError",
    "UnavailableError",
    "Update",
]
