"""Messages between a phone and a server: MessagePack arrays that start with a tag, one in each WebSocket frame."""

import hashlib
from collections.abc import Iterable, Mapping
from enum import IntEnum
from itertools import pairwise
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from draftcell.protocol import limits
from draftcell.protocol.rules import FINAL_CODES
from draftcell.protocol.wording import Wording, checksum

VERSION = 1
SESSION_ID_BYTES = 12
OWNER_BYTES = 12  # of the hash that stands for a name
USUAL_REQUEST_FIELDS = 5
USUAL_DECODING_FIELDS = 5
KEY_NAME_BYTES = 28  # of a request's key. Any more only give its session an id of its own.
MOST_USERS = 64  # in one enquiry
NOTICE_MARK = "\ufdd2"  # in a request, this and a notice's version stand for its text
STAMP_MS = 65_536  # stamps are milliseconds modulo this

HANDED = 2**30  # the least ticket that a handover makes
NOWHERE = 65_535  # a position beyond every reply
Count = Annotated[int, Meta(ge=0, lt=2**31)]
Hash = Annotated[int, Meta(ge=0, lt=2**32)]
StopString = Annotated[str, Meta(min_length=1, max_length=limits.MAX_STOP_CHARS)]
Credential = Annotated[str, Meta(min_length=1, max_length=limits.MAX_CREDENTIAL_CHARS)]
SessionId = Annotated[bytes, Meta(min_length=SESSION_ID_BYTES, max_length=SESSION_ID_BYTES)]
User = Annotated[bytes, Meta(min_length=OWNER_BYTES, max_length=OWNER_BYTES)]  # a hash of the name in a label
Mark = tuple[bytes, bytes]  # a user, and a value that changes at each of her erasures
DATE_BITS = 36
Ticks = Annotated[int, Meta(ge=0, lt=2**DATE_BITS)]
Born = tuple[Ticks, Ticks]  # a session's date, and how much older its phone's erasures take it to be


class Finish(IntEnum):
    """Why a reply ended."""

    NOT_YET = 0
    END_TOKEN = 1
    LENGTH = 2
    STOP_STRING = 3


class Decoding(Struct, array_like=True, frozen=True, forbid_unknown_fields=True, gc=False):
    """Rules on which tokens may be chosen. A model that cannot obey one refuses the request."""

    top_p: float = 1.0
    top_k: int = 0  # 0 for no limit
    min_tokens: int = 0  # no end token comes before this many others
    ignore_eos: bool = False  # an end token does not end the reply
    grammar: str = ""  # in llguidance's Lark syntax
    presence_penalty: float = 0.0  # taken from the logit of each token that the reply has
    frequency_penalty: float = 0.0  # the same, for each time that it has it
    repetition_penalty: float = 1.0  # divides a positive logit, or multiplies a negative one, in the prompt or reply
    min_p: float = 0.0  # a token must be this part as likely as the likeliest
    logit_bias: tuple[tuple[Count, float], ...] = ()  # tokens, and what is added to their logits; or a mapping of them

    def __post_init__(self) -> None:
        given: object = self.logit_bias
        if isinstance(given, Mapping | list):  # which could not be hashed
            msgspec.structs.force_setattr(self, "logit_bias", tuple(sorted(dict(given).items())))

    def fields(self) -> tuple[object, ...]:
        """As a phone sends it, and as a session's id covers it. The last five are left out if none is in use."""
        fields = msgspec.structs.astuple(self)
        in_use = fields[USUAL_DECODING_FIELDS:] != self.__struct_defaults__[USUAL_DECODING_FIELDS:]
        return fields if in_use else fields[:USUAL_DECODING_FIELDS]


class Layout(Struct, array_like=True, frozen=True, gc=False):
    """The blocks that a verifier is given, where they are not those that the phone sent."""

    ends: tuple[int, ...]  # in characters
    public: int


class Circle(Struct, array_like=True, frozen=True, gc=False):
    """Phones that share a secret, such as one gateway's. No text is cached for two circles, but the operator's."""

    secret: Annotated[bytes, Meta(min_length=16, max_length=32)]
    chars: Count = 0  # at the start of the text, that they may share
    erasures: tuple[bytes, ...] | None = None  # for text from a phone's memory: any other erasure of it stops the ask
    user: User | None = None  # whom a gateway asks for. Her erasure takes the session too, but she gains no access.
    mark: bytes | None = None  # as `erasures` is for the phone, but of that user
    key: Annotated[bytes, Meta(max_length=32)] | None = None  # any saved request that has it stands in for this one
    born: Born | None = None  # of the oldest text from memory. An erasure from before then does not stop the ask.


class Request(Struct, array_like=True, frozen=True, omit_defaults=True, gc=False):
    """All that a reply depends on, besides the model."""

    prompt: str
    seed: Annotated[int, Meta(ge=0)]
    max_tokens: int
    temperature: Annotated[float, Meta(ge=0, le=limits.MAX_TEMPERATURE)] = 0.0
    stop: Annotated[tuple[StopString, ...], Meta(max_length=limits.MAX_STOPS)] = ()
    prefix: tuple[str, ...] = ()  # blocks of text before the prompt, which other requests may begin with too
    decoding: Decoding | None = None
    # The server sets these three. A verifier shares the first `public` blocks among all phones.
    owner: str = ""
    public: int = 0
    layout: Layout | None = None
    circle: Circle | None = None

    @property
    def text(self) -> str:
        """All that the model is given."""
        return "".join(self.prefix) + self.prompt

    @property
    def blocks(self) -> tuple[str, ...]:
        return (*self.prefix, self.prompt)

    @property
    def secret(self) -> bytes:
        return self.circle.secret if self.circle else b""

    @property
    def user(self) -> bytes | None:
        return self.circle.user if self.circle else None

    @property
    def key(self) -> bytes | None:
        return self.circle.key if self.circle else None

    @property
    def key_name(self) -> bytes | None:
        return self.key and self.key[:KEY_NAME_BYTES]

    @property
    def common(self) -> int:
        """Once it is laid out, the blocks that other phones may share: the public ones, and perhaps its circle's."""
        return self.public + bool(self.circle and self.circle.chars)

    def laid_out(self) -> "Request":
        """The same text, in the blocks that the server chose."""
        if self.layout is None:
            return self
        text = self.text
        *prefix, prompt = (text[start:end] for start, end in pairwise((0, *self.layout.ends, None)))
        return msgspec.structs.replace(
            self, prefix=tuple(prefix), prompt=prompt, public=self.layout.public, layout=None
        )

    def salt(self, block: int) -> bytes:
        """What a cache must mix into that block's key."""
        if block < self.public:
            return b""
        if self.circle is None:
            return self.owner.encode()
        # No name begins with that byte, which UTF-8 lacks.
        return b"\xff" + encode((self.circle.secret, "" if block < self.common else self.owner))


class Order(Struct, array_like=True, frozen=True, gc=False):
    """How far to draft and when to send. Lengths count from the end of the ack that carries the order."""

    send_at: int = 0  # send once the draft is this long; 0 asks for no draft
    step: int = 0  # then send again after each this many more tokens; 0 asks for one message
    send_max: int = 0  # never send tokens beyond this length
    draft_max: int = 0  # keep drafting up to this length


NO_DRAFT = Order()


class TreeOrder(Order, frozen=True, gc=False):
    """An order for a phone whose drafts have a shape. `send_max` counts tokens, and the other lengths count steps.

    A token's worth is its chance of becoming final. The defaults ask for a chain.
    """

    least: float = 1.0  # keep a runner-up only if it is worth more
    ripe: float = 0.0  # send before `send_at` once every token with no children is worth less
    top_up: float = 0.0  # afterwards, send only when the unsent tokens are worth this much together
    power: Annotated[float, Meta(ge=0, le=10)] = 1.0  # a confidence c stands for the chance scale * c ** power
    scale: Annotated[float, Meta(ge=0, le=10)] = 1.0


class PhoneMessage(Struct, array_like=True, omit_defaults=True, gc=False):
    pass


class Hello(PhoneMessage, tag=0):
    version: int
    cell: Count
    credential: Credential  # a signed token, or a name if there are none
    tokenizer: int = 0  # the drafter's tokenizer fingerprint; 0 leaves it unchecked
    prefixes: int | None = None  # the version of the named prefixes that it has; None if it cannot take them
    relays: bool = False  # it asks for a relay when it loses the primary


class Find(PhoneMessage, tag=9):
    """Sent in place of a hello, to any server of the fleet. It answers once, and closes the link."""

    version: int
    station: Annotated[str, Meta(max_length=limits.MAX_STATION_CHARS)]  # empty for that server's own
    credential: Credential


class Vouching(PhoneMessage, kw_only=True):
    """Last fields. By repeating `Status.doubt`, a phone says that it was never shown more than it names."""

    vouch: Count = 0
    wording: Wording | None = None  # only a model that fits it may begin the reply


class Moving(Vouching, kw_only=True):
    vouch_there: Count = 0  # for the other cell that a `Doubted` named
    trial: bool = False  # the phone will not wait for this text, so no cell need keep its place
    admitted: bool = False  # or else a resume from position 0 that names another cell may be a repeated ask
    room: Count = 0  # as `Admit` gave it, for a cell in doubt that lacks the reply


class Ask(Vouching, tag=1):
    ticket: Count  # chosen by the phone, and repeated in every answer
    request: Request


class Named(Struct, array_like=True, tag=0):
    """One of the operator's prefixes."""

    name: str


class Blocks(Struct, array_like=True, tag=1):
    """Blocks of one of this phone's earlier sessions, whose prompt counts as its last block."""

    session: SessionId
    first: Count
    count: Annotated[int, Meta(ge=1, le=limits.MAX_BLOCKS + 1)]


class Said(Struct, array_like=True, tag=2):
    """Bytes of the reply in one of this phone's earlier sessions."""

    session: SessionId
    start: Count
    length: Count
    crc: int  # CRC-32 of them, in case the phone decodes tokens otherwise


Passage = str | Named | Blocks | Said | None  # None ends a block


class _Passages(Ask, tag=8):
    version: int  # of the named prefixes
    passages: Annotated[list[Passage], Meta(max_length=limits.MAX_PASSAGES)]


class Compose(_Passages, kw_only=True):
    """An ask whose prefix, and the start of its prompt, are put together from passages."""

    marks: str = ""  # of the notices in the blocks that it quotes, which are still in use


class Resume(Moving, tag=2):
    ticket: Count
    session: SessionId
    position: Count
    waited_ms: Count = 0  # since the last new token, so that a new primary serves the longest wait first
    from_cell: Count | None = None  # the cell that last served the session, if the rider has moved
    text_hash: Hash | None = None  # the running hash of the tokens that the phone has

    def owed(self, cell: int) -> bool:
        """Whether its phone has been told that the session is saved. It was sent to that cell."""
        return bool(self.position) or self.admitted or self.from_cell in (None, cell)

    def repeats_an_ask(self, cell: int) -> bool:
        """Whether the app has asked its question again, and the phone only remembers where the reply was."""
        return self.trial or not self.owed(cell)


class Draft(PhoneMessage, tag=3):
    position: Count
    tokens: Annotated[list[Count], Meta(max_length=limits.MAX_DRAFT_TOKENS)]
    follows: bool  # whether it continues the previous draft message, and not the acknowledged text
    stamp: Count | None  # of the latest ack; None if the draft is not timed
    held_ms: Count  # since that ack arrived
    pace_us: Count  # the measured time to draft one token
    padding: bytes = b""
    shape: bytes = b""  # for each token, how far back its parent is and the code of its confidence

    def __post_init__(self) -> None:
        if self.shape and (len(self.shape) != 2 * len(self.tokens) or 0 in self.shape[::2]):
            raise ValueError("a draft's shape needs two bytes for each token, the first above 0")


class Alive(PhoneMessage, tag=4):
    """It is timed as a draft is, so that the server knows the channel of a phone that is sending none."""

    stamp: Count | None = None
    held_ms: Count = 0
    lost: bool = False  # on a spare link: the phone does not hear the primary, and asks for a relay


class Leave(PhoneMessage, tag=5):
    """Give up the seat. The session stays resumable."""


class Enquire(PhoneMessage, tag=10):
    """Any server answers with `Kept`. It needs no seat, and does not disturb a session."""

    serial: Count
    users: Annotated[tuple[User, ...], Meta(max_length=MOST_USERS)] = ()  # whose marks it wants
    marks: Annotated[tuple[Mark, ...], Meta(max_length=MOST_USERS)] = ()  # that it was given, and that may be outdated


class Look(PhoneMessage, tag=11):
    """Ask the primary for the notice that its status names."""

    text: bool  # or else only its tools


class Proxy(PhoneMessage, tag=12):
    """This phone stands in for a rider whose own connection to it may die unnoticed (`engine.seating.proxies`)."""

    number: Count  # which tells it from her other proxies
    streaming: bool  # its request has had tokens, so a resume is no sign that she is there
    choices: Annotated[int, Meta(ge=1, le=limits.MAX_CHOICES)] = 1  # that its ask is the first of


class Renew(PhoneMessage, tag=13):
    """A proxy is reading this session, which its rider will go on naming by the cell that began it."""

    session: SessionId
    cell: Count


class Measure(PhoneMessage, tag=14):
    """The primary answers with `Measured`. It needs no seat, and does not disturb the session."""

    serial: Count
    session: SessionId


class Status(PhoneMessage, tag=16):
    """Sent in answer to hello, on every change, and as the heartbeat of a quiet link."""

    epoch: int
    serving: bool  # this server is the primary, and its standbys have just confirmed it
    servers: list[str]  # the cell's servers as URLs, the likeliest primary first
    padding: int  # bytes to add for each drafted token
    share_bytes_s: int = 0  # what this phone may send; 0 if a shaper paces it
    overhead_bytes: int = 0  # counted for each packet
    packed_ms: int = 0  # for this long after a timed draft, drafts may be packed
    relayed: bool = False  # the primary says this, through the standby at the other end of the link
    doubt: int = 0  # names this term, while it serves only sessions that their phones vouch for
    notice: str = ""  # the version of the cell's, if it has one
    prefixes: int | None = None  # their version. It is needed only if `relayed`, as that link's own are the standby's.
    spares_ms: int = 0  # a phone that is being served should open its spares when this link is so old, if not 0
    fleet: Count = 0  # if it is serving. A phone keeps what it remembers of each fleet apart.


class Admit(PhoneMessage, tag=17):
    ticket: int
    session: bytes


class NamingAdmit(Admit, tag=17):
    """An admission with the fields that later releases added."""

    erasures: tuple[bytes, ...] = ()  # the ids of those that are known, and so have spared the session
    cached: int = 0  # tokens of the prompt that were not prefilled for this request
    room: Count = 0  # the most tokens that the session can take of a cache
    mark: bytes = b""  # of the request's user, if it has one
    engine: Count = 0  # the session's `Wording.engine`, if that engine is known to repeat its replies exactly
    born: Born | None = None  # if the request has a circle
    stop_strings: tuple[str, ...] | None = None  # of its model, if the cell still has a verifier of that


class Ack(PhoneMessage, tag=18):
    ticket: int
    position: int
    tokens: list[int]  # empty if the ack only carries an order
    finish: Finish
    stamp: int
    order: Order


class TreeAck(Ack, tag=18):
    """An ack as a client reads it, since it may have either kind of order."""

    order: TreeOrder


class Wait(PhoneMessage, tag=18, omit_defaults=False):
    """An admitted reply has no seat on this link. The phone resumes, unless it has a resume unanswered there.

    That is what any phone does about an ack that leaves a gap, so this is written as one, with a further field.
    """

    ticket: int
    position: int = NOWHERE
    tokens: list[int] = []
    finish: Finish = Finish.NOT_YET
    stamp: int = 0
    order: Order = NO_DRAFT
    reason: str = ""


class Doubted(Wait, tag=18):
    """The cell that has the reply is another, and is in doubt. The phone may vouch to it through this one."""

    term: tuple[Count, int, Count] | None = None  # that cell, its primary's epoch, and its `Status.doubt`


class Refuse(PhoneMessage, tag=19):
    """Only a new request is ever refused."""

    ticket: int
    retry_ms: int
    reason: str


class NamingRefuse(Refuse, tag=19):
    id: bytes = b""  # that the request's session would have, by which an operator finds its record


class Error(PhoneMessage, tag=20):
    """The request can never succeed."""

    ticket: int
    code: str  # "bad_request", "unknown_session", "position_not_saved", "text_differs", "replaced", or a rule's
    message: str


class NamingError(Error, tag=20):
    """One of the operator's rules refuses the request."""

    id: bytes = b""  # as in `NamingRefuse`


class OtherModel(Error, tag=20):
    """The cell gives a model that the request's wording does not fit."""

    wording: Wording
    servers: list[str]  # that run it, and so publish its files


class Prefixes(PhoneMessage, tag=24):
    """The operator's named prefixes, sent to a phone that has another version."""

    version: int
    texts: dict[str, str]
    # The operator's rules that a phone must know to write a request. The version covers them.
    system_prompt: str = ""  # the name of the text with which it must begin
    max_reply_tokens: Count = 0  # 0 for no cap


class Posted(PhoneMessage, tag=27):
    version: str
    text: str | None
    tools: str  # a JSON array


class Wanted(PhoneMessage, tag=28):
    """To a proxy that has its rider's seat, each time that another of hers is told to wait for it."""


class Measured(PhoneMessage, tag=29):
    serial: int
    length: int | None  # of the reply, if it is unfinished and this cell is sure to have all of it


class File(Struct, array_like=True, frozen=True):
    sha256: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
    size: Count


class Found(PhoneMessage, tag=25):
    station: str
    cell: Count
    servers: list[str]
    model: str
    tokenizer: int  # its fingerprint
    context_tokens: int  # 0 for no limit
    files: dict[str, File]  # each is at the URL that was dialled, with ?file=SHA256
    better: list[str] = []  # servers to ask instead, since they run the station's model and this one does not
    wording: Wording | None = None


class Kept(PhoneMessage, tag=26):
    """What a phone needs to forget its own copies of text when the cell does."""

    serial: int
    retention_s: int
    erasures: tuple[bytes, ...]  # the id of each erasure of this phone
    key: bytes = b""  # to seal those copies with. No server gives it again after another erasure.
    marks: dict[bytes, bytes] = {}  # of the users that the enquiry named
    erased_on: dict[bytes, float] = {}  # by each outdated mark in the enquiry: the latest date of the erasures since

    def spares(self, named: tuple[bytes, ...], age_s: float, marks: Iterable[Mark] = ()) -> bool:
        """Whether the cell still keeps a session that was admitted with those erasures and marks."""
        if age_s >= self.retention_s or not set(self.erasures).issubset(named):
            return False
        return all(self.marks.get(user, mark) == mark for user, mark in marks)


MISSING_TEXT = "missing_text"  # an error's code, after which the same request may be sent with less left out
REPLACED = "replaced"  # an error's code
OTHER_MODEL = "other_model"  # an error's code
ERASED_SINCE = "erased"  # an error's code, for `Circle.erasures`
ERASED = "an operator has erased this phone's sessions"  # the message of an "unknown_session" in mid-reply
SEAT_IN_USE = "another request of this rider has her seat, through another gateway"  # a refusal's reason
IN_DOUBT = "a server that may hold more of this reply is away; wait, or make a new request"
# A wait's reason, after which a request that was only repeated may start over.
LONG_SILENT = "the reply's cell does not answer, and has not served it for longer than replies are kept"

FromProxy = Proxy | Renew | Measure
ToProxy = Wanted | Measured
FromPhone = Hello | Find | Ask | Compose | Resume | Draft | Alive | Leave | Enquire | Look | FromProxy
Answer = Admit | Ack | Wait | Refuse | Error
ToPhone = Status | Prefixes | Answer | Kept | Posted | ToProxy

# A server that closes a link because dialling again cannot help starts its reason with this.
DENIED = "denied: "
BY_PRIMARY = " (says the primary)"  # ends the serving primary's denial of a hello, since no other server can help then
REVOKED = "the token has been revoked"

encode = msgspec.msgpack.Encoder().encode
from_phone: msgspec.msgpack.Decoder[FromPhone] = msgspec.msgpack.Decoder(FromPhone)


class ToPhoneDecoder:
    """Decodes what a server sends, with its admissions, acks and refusals in these forms."""

    def __init__(self, admit: type[Admit], ack: type[Ack], refuse: type[Refuse]) -> None:
        messages = Status | Prefixes | admit | ack | refuse | Error | Kept | Posted | ToProxy
        self._decode = msgspec.msgpack.Decoder(messages).decode
        self._names = refuse is NamingRefuse

    def decode(self, data: bytes) -> ToPhone:
        message: ToPhone = self._decode(data)
        if isinstance(message, Ack) and message.position == NOWHERE:
            doubted = msgspec.msgpack.decode(data, type=Doubted)
            return doubted if doubted.term else msgspec.msgpack.decode(data, type=Wait)
        if isinstance(message, Error) and message.code == OTHER_MODEL:
            return msgspec.msgpack.decode(data, type=OtherModel)
        if self._names and isinstance(message, Error) and message.code in FINAL_CODES:
            return msgspec.msgpack.decode(data, type=NamingError)
        return message


to_phone, to_client = ToPhoneDecoder(Admit, Ack, Refuse), ToPhoneDecoder(NamingAdmit, TreeAck, NamingRefuse)


def encode_draft(draft: Draft) -> bytes:
    return encode(draft if draft.shape else (Draft.__struct_config__.tag, *msgspec.structs.astuple(draft)[:-1]))


def encode_resume(resume: Resume) -> bytes:
    fields = _fields(resume)
    return encode(fields[:-1] if fields[-1] is None else fields)


def encode_status(status: Status) -> bytes:
    if status.fleet:
        return encode(status)
    if status.spares_ms:
        return encode((Status.__struct_config__.tag, *msgspec.structs.astuple(status)[:-1]))
    if status.relayed and status.prefixes is not None:
        return encode((Status.__struct_config__.tag, *msgspec.structs.astuple(status)[:-2]))
    return encode(_fields(status))


def _fields(message: Vouching | Status) -> tuple[object, ...]:
    """With the tag, and without the last fields while they are empty."""
    fields = message.__struct_config__.tag, *msgspec.structs.astuple(message)
    if isinstance(message, Status):
        fields = fields[:-3] if message.notice else fields[:-4]
        return fields if fields[-1] else fields[:-1]
    while len(fields) > 1 + message.__struct_fields__.index("vouch") and not fields[-1]:
        fields = fields[:-1]
    return fields


def encode_ask(ask: Ask) -> bytes:
    """The optional fields at the end of a request are left out while they are empty, since the uplink is dear."""
    fields = [each.fields() if isinstance(each, Decoding) else each for each in msgspec.structs.astuple(ask.request)]
    while len(fields) > USUAL_REQUEST_FIELDS and not fields[-1]:
        fields.pop()
    return encode((ask.__struct_config__.tag, ask.ticket, fields, *_fields(ask)[3:]))


def session_id(phone: str, request: Request, generation: int = 0) -> bytes:
    """The id binds the owner, the request and the model, so a sound engine gives a session one reply."""
    fields = (phone, request.prompt, request.seed, request.max_tokens, float(request.temperature), request.stop)
    switched = (generation,) if generation else ()
    decoding = () if request.decoding is None else (request.decoding.fields(),)
    circle = () if request.circle is None else (request.circle.secret,)
    user = () if request.user is None else (request.user,)
    key = () if request.key is None else ((request.key,),)
    named = fields + request.prefix + switched + decoding + circle + user + key
    return hashlib.sha256(encode(named)).digest()[:SESSION_ID_BYTES]


def sealing_key(fleet: str, phone: str, erasures: tuple[bytes, ...]) -> bytes:
    """For `Kept`. The fleet's id is random, the same at every server, and shown to no phone."""
    return hashlib.sha256(encode((fleet, phone, sorted(erasures)))).digest()[:16]


def fleet_number(fleet: str) -> int:
    """For `Status`. The fleet's id cannot be worked out from it."""
    return checksum(hashlib.sha256(fleet.encode()).hexdigest())


def handed_ticket(ticket: int, session: bytes) -> int:
    """For answers that a phone has not asked for. An app that restarts uses its old tickets for other requests."""
    return ticket if ticket >= HANDED else ticket ^ (HANDED + (int.from_bytes(session[:4]) >> 2))


def stamp(now: float) -> int:
    return int(now * 1000) % STAMP_MS
