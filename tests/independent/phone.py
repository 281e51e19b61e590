"""A phone client written from the protocol page. It judges nothing: it only records."""

import asyncio
import time
from dataclasses import dataclass, field

import aiohttp
from msgspec import msgpack

from .drafts import drafts, packed, tree_drafts
from .radio import DOWN, UP
from .record import (
    ACK,
    ADMIT,
    ALIVE,
    DRAFT,
    ERROR,
    HELLO,
    LEAVE,
    LOST,
    PREFIXES,
    REFUSE,
    RESUME,
    STATUS,
    doubt_of,
    is_relayed,
    is_wait,
    own_ticket,
)
from .target import follow, text_hash
from .texts import Text

DEAD_S = 2.5
LOST_S = 1.5
HEARD_S = 1.25
NEAR = 6  # in a larger fleet, a phone dials only the members, or this many from its cell's home


@dataclass(eq=False)
class Session:
    request: list
    answer: list
    id: bytes | None = None
    held: int = 0
    home: int | None = None
    text: Text | None = None
    kind: str = "unique"
    false_hash: int | None = None
    acked: int = 0  # more than it holds, if acks came after the rider had looked away
    terms: set = field(default_factory=set)  # to which it was sent
    admitted_in: tuple = ()


@dataclass(eq=False)
class Link:
    server: int
    socket: aiohttp.ClientWebSocketResponse
    id: int
    heard_at: float = field(default_factory=time.monotonic)
    outbox: asyncio.Queue = field(default_factory=asyncio.Queue)
    closed: bool = False
    stalled_until: float = 0
    epoch: int = 0
    term: tuple = ()  # its cell, epoch and doubt, while it serves
    first: str = ""  # of the servers in its last status
    relayed: bool = False
    relay_asked_at: float = 0
    packed_s: float = 0
    timed_at: float = 0


class Phone:
    def __init__(self, number, cell, crowd, rng):
        self.number, self.cell, self.crowd, self.rng = number, cell, crowd, rng
        self.keeps_spares = rng.random() < 0.7
        self.agreement = rng.choice([0, 0.4, 0.6, 0.75, 0.9, 1])
        self.pace_s = 1 / rng.uniform(5, 60)
        self.drafts_trees = rng.random() < 0.4
        self.packs, self.relays = rng.random() < 0.7, rng.random() < 0.85
        self.lies = self.relays and rng.random() < 0.05  # it takes relays that it does not need
        self.cut, self.healed = None, asyncio.Event()
        self.primary_heard_at = self.relay_at = 0.0
        self.version, self.prefixes = 0, {}
        self.hashes, self.admitted, self.members = rng.random() < 0.8, False, {}
        self.online = True
        self.links, self.dialling, self.dial_at = [], set(), {}
        self.primary, self.epoch = None, 0
        self.session, self.ticket, self.claim = None, 0, None
        self.retry_at = None
        self.sent_at = self.token_at = 0.0
        self.answered, self.over = asyncio.Event(), asyncio.Event()
        self.draft_timer = None
        self.vouches = number % 5 != 0  # the others are phones of 0.4.0
        self.tickets, self._own_tickets, self.vouching_in = {}, {}, ()

    def note(self, event, **keys):
        self.crowd.record(event, phone=self.number, **keys)

    def attend(self, session, why, *, claim=None, expect=None, same_ticket=False):
        """Ask for a session or resume it, and go on doing so on each new primary."""
        self.ticket += not same_ticket
        self.tickets[self.ticket] = session
        self.session, self.claim, self.token_at = session, claim, time.monotonic()
        self.primary_heard_at = max(self.primary_heard_at, self.token_at - LOST_S)  # it was not waiting before
        self.admitted = False
        self.answered.clear()
        self.over.clear()
        cells = sorted({self.cell, session.home} - {None})
        keys = {"cell": self.cell, "cells": cells}
        if self.crowd.layout.corpus and not self.agreement:  # whatever it gains beyond a token a turn was guessed
            keys["kind"] = session.kind
        self.note("want", why=why, ticket=self.ticket, request=session.request, expect=expect, **keys)
        self.request()

    def look_away(self, leave):
        self.note("away", keeps_seat=not leave)
        self.session = None
        if leave and self.primary:
            self.send(self.primary, [LEAVE])

    def request(self):
        if not (self.primary and self.session):
            return
        session, rng = self.session, self.rng
        moving = session.home not in (None, self.cell)
        waited_ms = int((time.monotonic() - self.token_at) * 1000)
        if vouch := self._vouch():
            shown = [
                session.held,
                waited_ms,
                session.home if moving else None,
                text_hash(session.answer[: session.held]),
            ]
            ask = session.text.ask(self.ticket, *session.request[1:])
            message = [*([RESUME, self.ticket, session.id, *shown] if session.id else ask), vouch]
        # Asking again for a reply that has no token yet is what a phone that was never admitted does.
        elif session.id is None or (session.held and self.claim is None and not moving and rng.random() < 0.1):
            message = session.text.ask(self.ticket, *session.request[1:])
        else:
            position = self.claim
            if position is None:
                position = session.held if rng.random() < 0.5 else rng.randint(0, session.held)
            message = [RESUME, self.ticket, session.id, position, waited_ms, session.home if moving else None]
            if session.false_hash is not None:
                message.append(session.false_hash)
            elif self.hashes and position <= len(session.answer):
                message.append(text_hash(session.answer[:position]))
        self.retry_at = time.monotonic() + 3
        self.send(self.primary, message)
        if rng.random() < 0.1:
            self.send(self.primary, message)
        if rng.random() < 0.3:
            # One of these may be a deposed primary, which must not answer.
            for link in self.links:
                if link.server != self.primary.server:
                    self.send(link, message)
                    session.terms |= {link.term} - {()}

    def _vouch(self):
        """What to vouch with, under a new ticket if need be, or 0. Once cleared, it tries earlier positions again."""
        session, term = self.session, self.primary.term
        cell, epoch, doubt = term
        rivals = [each for each in session.terms - {term} if each[0] == cell and each[1] >= epoch]
        session.terms.add(term)
        if not doubt or session.admitted_in == term:
            return 0
        if not (self.vouches and session.answer) or rivals or session.acked > session.held:
            self.note("cannot_vouch")
            return 0
        if self.vouching_in != (self.ticket, term):
            self.note("new_ticket", old=self.ticket, ticket=self.ticket + 1)
            self.ticket += 1
            self.tickets[self.ticket], self.vouching_in = session, (self.ticket, term)
        return doubt

    def set_cut(self, cut):
        if cut != self.cut:
            self.note("cut", server=cut and cut[0], relays=self.relays)
            self.cut = cut
            self.healed.set()
            self.healed = asyncio.Event()

    async def _passable(self, server, ways):
        while self.cut and self.cut[0] == server and self.cut[1] & ways:
            await self.healed.wait()

    def send(self, link, message, data=None):
        self.note("send", link=link.id, message=message, **({"packed": True} if data else {}))
        link.outbox.put_nowait(data or msgpack.encode(message))
        if link is self.primary:
            self.sent_at = time.monotonic()

    def tick(self):
        now = time.monotonic()
        for link in list(self.links):
            if now - link.heard_at > DEAD_S + self.crowd.recent_lag_s or not self.crowd.radio_up:
                self.close(link, "silent" if self.crowd.radio_up else "no radio")
        if self.online and self.crowd.radio_up and self._wants_spares():
            linked = self.dialling | {link.server for link in self.links}
            for server in self._servers(now):
                if server not in linked and now >= self.dial_at.get(server, 0):
                    self.dial(server)
        if self.session and self.relays and now >= self.relay_at:
            self._ask_for_relay(now)
        if self.session and self.primary:
            if self.retry_at and now >= self.retry_at:
                self.request()
            elif now - self.sent_at > 2:
                self.send(self.primary, [ALIVE])

    def _servers(self, now):
        count, members = len(self.crowd.urls), self.members.get(self.cell, [])
        if count <= NEAR:
            return range(count)
        near = [(self.cell + step) % count for step in range(NEAR)]
        return {*members, *near} if now > self.primary_heard_at + DEAD_S else members or near[:3]

    def _wants_spares(self):
        if self.keeps_spares or not self.primary or self.primary.relayed:
            return True
        return time.monotonic() > self.primary.heard_at + HEARD_S + self.crowd.recent_lag_s

    def _ask_for_relay(self, now):
        missed_s = now - self.primary_heard_at
        heard = [link for link in self.links if link.first and now - link.heard_at < HEARD_S]
        lost = missed_s > LOST_S and not any(link.first == self.crowd.urls[link.server] for link in heard)
        spares = [link for link in heard if link is not self.primary]
        if spares and (lost or (self.lies and self.rng.random() < 0.05)):
            link = min(spares, key=lambda link: link.relay_asked_at)
            link.relay_asked_at, self.relay_at = now, now + min(missed_s, 5)
            self.send(link, LOST)

    def dial(self, server):
        self.dialling.add(server)
        self.crowd.tasks.create_task(self._run_link(server, self.cell))

    def hang_up(self):
        for link in list(self.links):
            self.close(link, "hung up")

    def replace_primary_link(self):
        """Move to a second link to the same server, while drafts are still repeated on the first."""
        old = self.primary
        if old and sum(link.server == old.server for link in self.links) == 1:
            self.primary = None
            self.dial(old.server)
            asyncio.get_running_loop().call_later(1, self._close_replaced, old)

    def _close_replaced(self, link):
        if link is self.primary:  # it spoke before the new link did
            self.note("relink")
        self.close(link, "replaced")

    def stall_primary_link(self):
        """Give a link up, with messages on it that TCP will deliver much later."""
        if link := self.primary:
            link.stalled_until = time.monotonic() + self.rng.uniform(1, 25)
            self.request()
            if self.rng.random() < 0.5:
                self.send(link, [LEAVE])
            self.close(link, "stalled")

    def close(self, link, reason):
        if link.closed:
            return
        link.closed = True
        self.note("close", link=link.id, reason=reason)
        self.links.remove(link)
        link.outbox.put_nowait(None)
        self.dial_at[link.server] = time.monotonic() + self.rng.uniform(0.3, 0.5)
        if link is self.primary:
            self.primary = None
            self.primary_heard_at -= LOST_S * link.relayed

    async def _run_link(self, server, cell):
        try:
            async with asyncio.timeout(DEAD_S):
                await self._passable(server, UP | DOWN)
                socket = await self.crowd.http.ws_connect(self.crowd.urls[server], autoping=False)
        except (aiohttp.ClientError, OSError):
            self.dial_at[server] = time.monotonic() + self.rng.uniform(0.3, 0.5 if not self.primary else 2)
            return
        finally:
            self.dialling.discard(server)
        link = Link(server, socket, next(self.crowd.link_ids))
        self.links.append(link)
        self.note("open", link=link.id, server=server, cell=cell)
        self.crowd.tasks.create_task(self._write(link))
        if cell != self.cell or not self.online:
            self.close(link, "hung up")
            return
        self.send(link, [HELLO, 1, cell, self.crowd.names[self.number], 1, self.version, self.relays])
        while (frame := await socket.receive()).type in (aiohttp.WSMsgType.BINARY, aiohttp.WSMsgType.PING):
            await self._passable(server, DOWN)
            if link.closed:
                continue
            if frame.type is aiohttp.WSMsgType.PING:
                link.outbox.put_nowait(frame)
            else:
                self._receive(link, msgpack.decode(frame.data), len(frame.data))
        await self._passable(server, DOWN)
        self.close(link, f"by server: {frame.extra or ''}")

    async def _write(self, link):
        try:
            while (data := await link.outbox.get()) is not None:
                if link.stalled_until:
                    await asyncio.sleep(link.stalled_until - time.monotonic())
                await self._passable(link.server, UP)
                await (link.socket.send_bytes(data) if isinstance(data, bytes) else link.socket.pong(data.data))
            await asyncio.sleep(3 if link.stalled_until else 0)
        except (aiohttp.ClientError, OSError):
            self.close(link, "write failed")
        await self._passable(link.server, UP)
        await link.socket.close()

    def _receive(self, link, message, size):
        link.heard_at = time.monotonic()
        tag, *fields = message
        if not self.vouches and tag not in (STATUS, PREFIXES) and fields[0] >= 2**30:
            return  # a phone of 0.4.0 does not know a handover's ticket
        self.note("recv", link=link.id, message=message[:7] if tag == ACK else message, size=size)
        if tag == STATUS:
            self._status(link, fields)
        if link is self.primary:
            self.primary_heard_at = link.heard_at
        if tag == STATUS:
            return
        if tag == PREFIXES:
            self.version, self.prefixes = fields[:2]
            return
        if tag == ADMIT:
            self._own_tickets[fields[0]] = own_ticket(*fields[:2])
        fields[0] = self._own_tickets.get(fields[0], fields[0])
        if tag == ACK and fields[2]:
            self.tickets[fields[0]].acked = max(self.tickets[fields[0]].acked, fields[1] + len(fields[2]))
        if not self.session or fields[0] != self.ticket:
            return
        if tag == ADMIT:
            self.session.id, self.session.home, self.session.admitted_in = fields[1], self.cell, link.term
            link.timed_at, self.admitted = 0, True
            if link is self.primary:
                self.retry_at = None
            elif link.epoch == self.epoch:  # a request has taken the seat by another way
                self.request()
        elif is_wait(message):
            if link is self.primary and self.retry_at is None:
                self.request()
        elif tag == ACK and not self.admitted and not fields[2]:  # prefill is advancing
            self.retry_at = time.monotonic() + 3
        elif tag == ACK:
            self._ack(link, *fields[1:6])
        elif tag == REFUSE and link is self.primary:
            self.retry_at = time.monotonic() + fields[1] / 1000
        elif tag == ERROR and fields[1] == "missing_text" and self.session.answer:
            if link is self.primary:
                self.session.text.passages = []
                self.request()
        elif tag == ERROR and link is self.primary:
            self.note("gave_up", ticket=self.ticket, code=fields[1])
            self.answered.set()
            self._end()

    def _is_better(self, link, epoch):
        if not self.primary or epoch != self.epoch:
            return not self.primary or epoch > self.epoch
        if self.lies and self.rng.random() < 0.2:
            return link.relayed and link is not self.primary
        return link.heard_at > self.primary.heard_at + LOST_S if link.relayed else self.primary.relayed

    def _status(self, link, fields):
        epoch, serving, servers = fields[:3]
        link.epoch, link.term = epoch, (self.cell, epoch, doubt_of(fields)) if serving else ()
        if servers and (link is self.primary or not self.primary or epoch > self.epoch):
            self.members[self.cell] = [self.crowd.urls.index(url) for url in servers]
        relay_ended = link.relayed and not is_relayed(fields)
        link.relayed, link.first, link.packed_s = is_relayed(fields), "".join(servers[:1]), sum(fields[6:7]) / 1000
        if serving and self._is_better(link, epoch):
            self.primary, self.epoch, self.relay_at = link, epoch, 0
            self.note("switch", link=link.id)
            self.request()
        elif not serving and link is self.primary:
            self.primary = None
            self.primary_heard_at -= LOST_S * relay_ended
        elif not serving and not self._wants_spares():
            self.close(link, "no spares")

    def _ack(self, link, position, tokens, finish, stamp, order):
        session = self.session
        if position > session.held:
            self.request()
            return
        session.answer = follow(self.crowd.model_seed, session.request, session.answer, session.held, position, tokens)
        if position + len(tokens) > session.held:
            session.held, self.token_at = position + len(tokens), time.monotonic()
        self.answered.set()
        if finish:
            self._end()
            return
        if self.draft_timer:
            self.draft_timer.cancel()
        send_at, _, send_max, *_ = order
        if link is self.primary and (send_at or self.rng.random() < 0.1):
            delay_s = min(send_at * self.pace_s, self.rng.uniform(0, 0.15))
            length = self.rng.randint(min(send_at, send_max), send_max)
            loop = asyncio.get_running_loop()
            self.draft_timer = loop.call_later(delay_s, self._draft, session, length, stamp, int(delay_s * 1000))

    def _draft(self, session, length, stamp, held_ms):
        if session is not self.session or not self.primary:
            return
        twins = sum(link.server == self.primary.server for link in self.links) > 1
        links = self.links if twins or self.rng.random() < 0.03 else [self.primary]
        if self.drafts_trees:
            messages = tree_drafts(self.rng, session.answer, session.held, self.agreement)
        else:
            messages = drafts(self.rng, session.answer, session.held, length, self.agreement)
        for position, tokens, follows, *shape in messages:
            timing = stamp, held_ms, int(self.pace_s * 1e6)
            for link in links:
                packs = self.packs and time.monotonic() < link.timed_at + link.packed_s
                if not (data := packed(position, tokens, follows, *shape) if packs else None):
                    link.timed_at = time.monotonic()
                self.send(link, [DRAFT, position, tokens, follows, *timing, *([b"", *shape] if shape else [])], data)

    def _end(self):
        self.session = None
        self.over.set()
