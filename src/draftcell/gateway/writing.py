"""Writing a caller's body as a phone's requests, in the words of the cell's model and under its rules."""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import msgspec
from aiohttp import web
from msgspec.structs import replace

from draftcell.client import Client, Rules
from draftcell.errors import UserError
from draftcell.gateway import idempotency
from draftcell.gateway.access import GatewayAccess
from draftcell.gateway.answers import Answer, Source
from draftcell.gateway.bodies import Body, ChatBody, CompletionBody, ReplyLimits, Shared, WantedReply
from draftcell.gateway.catalogue import Catalogue
from draftcell.gateway.completions import Completion
from draftcell.gateway.errors import ApiError, bad_field, from_objection
from draftcell.gateway.metrics import MeteredRequest
from draftcell.gateway.pool import PhonePool
from draftcell.gateway.readers import BodyReader, is_short
from draftcell.gateway.responses.answer import Response, echo_of
from draftcell.gateway.responses.body import CHAT_NAMES, ResponseBody
from draftcell.gateway.responses.memory import Conversation, ResponseMemory, SealedError
from draftcell.gateway.riders import RIDER
from draftcell.gateway.stations import CellModel
from draftcell.models.notices import Notice
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.protocol.phone import Circle
from draftcell.protocol.requests import TOO_LONG, choices_of
from draftcell.sessions.erasures import owner

# For text, if a request sets no limit. OpenAI then has none, but a cell keeps room in its cache for all that a reply
# may become, so each such request would take the place of many. See journal/thinking.md.
TEXT_TOKENS = 1024
SHORT_TOKENS = 256  # for a plain prompt, and for a chat with a model such as the stand-in, which may never end
RIDERS_THREADS = 4  # for each size of body. One rider has only one of them at a time.
NO_STAFF = "service_tier cannot be priority, since this gateway has neither --staff-phones nor --staff-token-file"

Kind = type[ChatBody | CompletionBody | ResponseBody]
Step = Callable[[], Awaitable[None]]


@dataclass
class Incoming:
    """A request for a reply, as it came."""

    http: web.Request
    kind: Kind
    data: bytes
    call: MeteredRequest
    shared: Shared | None = None  # once they have been fetched for it


class Asked(NamedTuple):
    body: Body
    choices: list[WantedReply]
    prompt_tokens: int
    shape: Callable[[Source], Answer]
    names: dict[str, str]  # what the caller's API calls the fields of `body`
    conversation: Conversation
    model: CellModel  # that it is written for
    expected: CellModel  # of the cell, at that time
    rules: Rules  # likewise
    unless_saved: Callable[[], ApiError] | None = None  # why it cannot be asked anew


class Writer:
    """Owns the threads that read bodies, and the operator's rules as a phone last heard them."""

    def __init__(
        self,
        catalogue: Catalogue,
        tiers: Mapping[str, PhonePool],
        access: GatewayAccess,
        memory: ResponseMemory,
        max_tokens: int | None,
        one_rider: bool,
    ) -> None:
        threads = RIDERS_THREADS if access.riders else 1
        self._short, self._long = BodyReader("short bodies", threads), BodyReader("long bodies", threads)
        self.readers = self._short, self._long
        self._catalogue = catalogue
        self._tiers = tiers
        self._access = access
        self._memory = memory
        self._max_tokens = max_tokens
        self._one_rider = one_rider
        self._rules = Rules()

    def hear_rules(self, client: Client) -> Rules:
        self._rules = client.known_rules or self._rules
        return self._rules

    def conversation(self, http: web.Request) -> Conversation:
        return Conversation(self._memory, self._circle(http, ""))

    async def write(self, incoming: Incoming, models: list[CellModel]) -> Asked:
        reader = self._short if is_short(incoming.data) else self._long
        turn = incoming.http[RIDER].turn_to_read if RIDER in incoming.http else None
        while not isinstance(asked := await reader.run(partial(self._read, incoming, models), turn), Asked):
            await asked()
        return asked

    def _read(self, incoming: Incoming, models: list[CellModel]) -> Asked | Step:
        """It can take seconds, so it must not run on the loop. If it needs the cell, it says what to await first.

        A repeat is owed its saved reply, even if it cannot be written with the operator's texts as they are now.
        """
        try:
            return self._written(incoming, models, with_shared=True)
        except ApiError as error:
            has_key = RIDER in incoming.http and incoming.http.headers.get(idempotency.HEADER)
            if not has_key or (incoming.shared is None and not self._rules.system_prompt):
                raise
            unless_saved = error.maker()
        try:
            asked = self._written(incoming, models, with_shared=False)
        except ApiError:
            raise unless_saved() from None
        if not isinstance(asked, Asked):
            return asked
        return asked._replace(choices=list(map(idempotency.only_if_saved, asked.choices)), unless_saved=unless_saved)

    def _written(self, incoming: Incoming, models: list[CellModel], with_shared: bool) -> Asked | Step:
        http, kind = incoming.http, incoming.kind
        shape: Callable[[Source], Answer] = Completion
        names, conversation, rules = {}, self.conversation(http), self._rules
        try:
            body = kind.parse(incoming.data)
            _, text, most, _ = model = self._catalogue.named(body.model, models)
            if body.tier not in self._tiers and RIDER not in http:  # whose own token says whether she is of the staff
                raise bad_field("service_tier", NO_STAFF)
            if incoming.shared is None and (body.prefix or body.notice):
                return partial(self._fetch_shared, incoming, body.tier, body.notice)
            if isinstance(body, ResponseBody):
                history, conversation.stored = body.history(conversation), bool(body.store)
                shape = partial(Response, echo_of(body), history, conversation)
                body, names = body.chat(history), CHAT_NAMES
            takes_tools = body.may_take_tools()
            if with_shared:
                body.begin_with(incoming.shared or Shared(), rules.system_prompt)
            else:
                body.do_without_shared()
            key = idempotency.key_of(http, incoming.data) if RIDER in http else None
            if key is not None and body.draws_seed():
                body.seed = idempotency.seed_of(key)
            # A session's id covers this secret, so no request finds the reply that another model gave to it.
            secret = self._circle(http, repr((body.cache_salt, model.wording)))
            user = None if self._one_rider or RIDER in http else _user(body, conversation)
            circle = partial(
                Circle, secret, user=user, mark=user and conversation.marks.get(user), born=conversation.born
            )
            choices = [
                each._replace(request=replace(each.request, circle=circle(each.common_chars)))
                for each in body.choices(text, self._limits(kind, model).within(rules.max_reply_tokens))
            ]
            counts = [text.count(each.request.text) for each in choices]
            choices = [each._replace(request=one) for each in choices for one in choices_of(each.request, body.n)]
        except (msgspec.DecodeError, UnicodeError, RecursionError, UserError) as error:
            raise bad_field(None, str(error)) from error
        except ApiError as error:
            raise error.renamed(names) from None
        except SealedError:
            return partial(conversation.confirm, conversation.phones)
        if most is not None and max(counts) >= most:
            raise from_objection(f"{TOO_LONG} {max(counts)} tokens, and prompt and reply must fit in {most}")
        if key is not None and takes_tools and isinstance(body, ChatBody):
            choices = [idempotency.with_any_tools(each, may_call=body.tool_choice != "none") for each in choices]
        if key is not None:
            choices = idempotency.keyed(choices, key, model.wording)
        return Asked(body, choices, sum(counts), shape, names, conversation, model, models[0], rules)

    async def _fetch_shared(self, incoming: Incoming, tier: str, with_notice: bool) -> None:
        pool = self._tiers.get(tier, self._tiers["default"])
        incoming.shared = await pool.run("", partial(shared_texts, with_notice=with_notice))

    def _circle(self, http: web.Request, salt: str) -> bytes:
        return self._access.circle(http, salt, http[RIDER].name if RIDER in http else "")

    def _limits(self, kind: Kind, model: CellModel) -> ReplyLimits:
        if self._max_tokens is not None:
            return ReplyLimits(self._max_tokens, self._max_tokens)
        # The Agents SDK sets no limit, and raises if a response reaches one.
        roomy = kind is ResponseBody or (kind is ChatBody and model.context_tokens is not None)
        return ReplyLimits(TEXT_TOKENS if roomy else SHORT_TOKENS, MAX_REPLY_TOKENS)


async def shared_texts(client: Client, with_notice: bool = True) -> Shared:
    """A cell in doubt may hold its notice back, so only a request that uses it waits for it."""
    return Shared(await client.prefixes(), await client.notice(text=True) if with_notice else Notice())


def _user(body: Body, conversation: Conversation) -> bytes | None:
    """Whose erasure takes the request too. One that names nobody is for the user of the responses that it names."""
    for name in body.user, body.safety_identifier:
        if name != "":
            return owner(str(name))
    return min(conversation.marks, default=None)
