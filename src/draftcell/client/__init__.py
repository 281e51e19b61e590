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
from draftcell.client.tls import phone_tls
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_drafter, load_text
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Finish, Request

__all__ = [
    "ChatMessage",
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
    "chat_blocks",
    "load_drafter",
    "load_text",
    "phone_tls",
]
