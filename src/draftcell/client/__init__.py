"""What an app embeds: draft, send, resume."""

from draftcell.client.api import Client, Reply, Rules, Update
from draftcell.client.errors import (
    ClientError,
    ContradictionError,
    DeniedError,
    OtherModelError,
    RefusedError,
    RequestError,
    UnavailableError,
)
from draftcell.client.saved import Saved
from draftcell.client.station import Station, find_station
from draftcell.client.tls import phone_tls
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_drafter, load_text
from draftcell.models.notices import Notice
from draftcell.models.replies import CallReader
from draftcell.models.text import ChatMessage, Tool, ToolCall
from draftcell.models.tools import json_grammar, tool_grammar
from draftcell.models.written import write_chat
from draftcell.protocol.phone import Circle, Decoding, Finish, Request

__all__ = [
    "CallReader",
    "ChatMessage",
    "Circle",
    "Client",
    "ClientError",
    "ContradictionError",
    "Decoding",
    "DeniedError",
    "Finish",
    "Notice",
    "OtherModelError",
    "RefusedError",
    "Reply",
    "Request",
    "RequestError",
    "Rules",
    "Saved",
    "Station",
    "Tool",
    "ToolCall",
    "UnavailableError",
    "Update",
    "chat_blocks",
    "find_station",
    "json_grammar",
    "load_drafter",
    "load_text",
    "phone_tls",
    "tool_grammar",
    "write_chat",
]
