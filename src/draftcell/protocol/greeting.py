"""How a link between two servers opens, and all that goes back along it."""

import re

import msgspec
from msgspec import Struct

from draftcell.protocol.peer import Member
from draftcell.protocol.ranges import Seconds
from draftcell.protocol.workers import ONE, WorkerNumber, Workers

VERSION = 2  # by which servers of 0.4.0 or older refuse all later ones
UNNAMED_RELEASE = "0.4.0 or older"


def release_order(release: str) -> list[int]:
    """A key by which a later release is the greater."""
    return [int(number) for number in re.findall(r"\d{1,9}", release)]


class Greeting(Struct, array_like=True):
    """The first message on a link. Fields are only ever added, so that any two releases can name each other."""

    version: int
    sender: Member
    model: str
    link: int = 0  # counts the sender's links, so that one that opens late cannot displace a newer one
    fleet: str = ""  # its id and record store, if the sender knows them
    to: str = ""  # the server that it means to reach
    unused: object = None  # 0.4.0 fills it
    release: str = UNNAMED_RELEASE
    workers: Workers = ONE  # of the sender's server
    worker: WorkerNumber = 0  # the sender
    to_worker: WorkerNumber = 0
    date: Seconds | None = None  # the sender's, as in `erasures.Today`


class Echo(Struct, array_like=True, gc=False):
    """All that goes back along a link."""

    received: int  # messages, so that the sender can time the last of them
    settings: dict[str, int] | None  # checksums of the fleet file's parts, whenever they have changed
    start: int = 0  # of the process that answers
    workers: Workers | None = None  # of its server, along with `settings`


echoes: msgspec.msgpack.Decoder[Echo | None] = msgspec.msgpack.Decoder(Echo | None)
greetings = msgspec.msgpack.Decoder(Greeting)
