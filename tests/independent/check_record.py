"""Check everything that the phones sent and received against the promises and the protocol page."""

from base64 import b64decode
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf
from typing import NamedTuple

from .corpus import PRIVATE, STOCK
from .record import (
    ACK,
    ADMIT,
    ASK,
    COMPOSE,
    DRAFT,
    ERROR,
    LEAVE,
    PREFIXES,
    REFUSE,
    RESUME,
    STATUS,
    Violation,
    doubt_of,
    is_relayed,
    is_wait,
    own_ticket,
    vouch_of,
)
from .shares import Shares
from .target import EITHER, END, follow, reply
from .waits import PROGRESS_S, RESUME_S, Allowance, Wait, judge_waits, outage, primary_fault

# New sessions may be refused, but no cell in these runs is full, so one that is kept out this long is stuck.
ADMISSION_S = 15
# With a cache, new sessions wait through one recovery after another.
CACHED_ADMISSION_S = 45
# Expiry counts only the time in which the cell was served, and an abandoned reply runs on for 10 s.
EXPIRY_LATE = 2
ACK_BYTES = 256
GUESSED = 1.3  # times the tokens in an ack of a reply that nobody could guess


def own(phone):
    """Stands among the cells of that phone's waits."""
    return f"phone {phone}"


@dataclass
class Session:
    phone: int
    request: list
    answer: list
    id: str | None = None
    held: int = 0
    served_at: float = 0
    vouched_at: float = -inf
    admitted_at: float = -inf
    kept_at: float = 0
    kind: str | None = None  # if its phone never drafts a right token
    asked: tuple = (0, 0)  # when, and in which cell
    model: int = 0


class Request(NamedTuple):
    """An Ask or Resume, with what was already known when it was sent."""

    held: int
    newest_epoch: int
    position: int


@dataclass
class Link:
    server: int
    cell: int
    epoch: int = 0
    serving: bool = False
    relayed: bool = False
    doubt: int = 0
    opened_at: float = 0
    unanswered: dict = field(default_factory=lambda: defaultdict(deque))
    doubtful: dict = field(default_factory=lambda: defaultdict(deque))  # sent while it did not say that it serves
    answering: dict = field(default_factory=dict)
    acked_to: dict = field(default_factory=dict)


@dataclass
class Want:
    ticket: int
    why: str
    since: float
    limit_s: float
    cell: int
    cells: tuple
    expect: str | None
    admitted: bool = False
    epoch: int = 0  # the latest that sent it a new token


class RecordCheck:
    def __init__(self, events):
        self.violations, self.counts = [], Counter()
        self.shares = Shares()
        self._sessions, self._tickets, self._owners, self._own_tickets = {}, {}, {}, {}
        self._links, self._wants = {}, {}
        self._newest_epoch, self._leaders, self._primaries = defaultdict(int), {}, {}
        self._waits, self._allowances, self._stopped_at = [], [], {}
        self._prefixes, self._rotated_at = [{}], -inf
        self._cut, self._cut_from, self._in_use, self._disks_stalled = {}, {}, {}, False
        self._lags, self._gains, self._must_wait_since = [], defaultdict(list), {}
        self._doubt_since, self._unvouched_at = {}, {}
        self._models, self._models_since = {}, 0
        for event in events:
            self._t = event["t"]
            if handler := getattr(self, f"_on_{event['event']}", None):
                handler(event)
        for phone in list(self._wants):
            self._stop_wanting(phone)
        self.shares.finish(self._t)
        self.violations += [*judge_waits(self._waits, self._allowances, self._lags), *self.shares.violations]
        self._judge_guesses()
        self.violations.sort(key=lambda violation: violation.t)
        self.counts.update(sessions=len(self._owners), epochs=len(self._leaders))

    def _broken(self, check, detail):
        self.violations.append(Violation(check, self._t, detail))

    def _judge_guesses(self):
        gains = {kind: sum(counts) / len(counts) for kind, counts in self._gains.items() if len(counts) >= 100}
        self.counts.update({f"{kind}_tokens_in_100_acks": round(100 * gain) for kind, gain in gains.items()})
        if gains.get(PRIVATE, 0) > GUESSED * gains.get("unique", inf):
            self._broken("leak", "replies that only other riders had been given were guessed")
        if gains.get(STOCK, inf) < GUESSED * gains.get("unique", 0):
            self._broken("guesses", "replies that are in the corpus were not guessed")

    def _on_start(self, event):
        self._model_seed, self._retention_s = event["model_seed"], event.get("retention_s", 900)
        self._urls = event.get("urls", [])
        if not event.get("shaped", True):
            self.shares.shaper_down(inf)
        self._admission_s = inf if event.get("full") else CACHED_ADMISSION_S if event.get("cached") else ADMISSION_S

    def _on_prefixes(self, event):
        self._prefixes.append(event["texts"])

    def _on_models(self, event):
        """`due` has the model that each cell gives new requests."""
        self._models, self._models_since = dict(enumerate(event["due"])), self._t

    def _check_model(self, who, link, session):
        self.counts[f"replies_of_model_{session.model}"] += 1
        if session.asked[0] > self._models_since and session.asked[1] == link.cell:
            self.counts["models_due"] += 1
            if session.model != self._models.get(link.cell, session.model):
                self._broken("model", f"{who} was given model {session.model}")

    def _on_hosted(self, event):
        self.counts["most_hosted"] = max(self.counts["most_hosted"], event["sessions"])

    def _on_machine(self, event):
        self.counts["load"] = max(self.counts["load"], round(event["load"]))

    def _on_rotation(self, event):
        self._rotated_at = inf

    def _on_rotated(self, event):
        """Every link that is opened from now on has a new token."""
        self._rotated_at = self._t

    def _on_gone(self, event):
        self.counts[f"{event['why']}_texts"] += 1
        if event["files"] or event["answer"] != "unknown_session":
            self._broken("kept", f"{event['why']} text is in {event['files']}, and a resume got {event['answer']}")

    def _on_trouble(self, event):
        self._broken("recovery", event["what"])

    def _on_limit(self, event):
        """With no prefix, the link must be closed, and in the way that lets the phone dial again."""
        reason, prefix = event["reason"], event["prefix"]
        if not reason or not reason.startswith(prefix) or (not prefix and reason.startswith(("Error ", "denied: "))):
            self._broken("limit", f"a phone's {event['name']} was answered with {event['reason']!r}")

    def _on_play(self, event):
        self.counts["faults"] += 1

    def _on_lag(self, event):
        name = f"{event.get('who', 'phones')}_late_ms"
        self.counts[name] = max(self.counts[name], round(event["late_s"] * 1000))
        self._lags.append((self._t - event["late_s"], self._t))

    def _on_shares(self, event):
        self.shares.apply(event)

    def _on_disks(self, event):
        self._disks_stalled = event["stalled"]

    def _on_must_wait(self, event):
        """Every server has just been killed, so only an older link can still hold an ack from before."""
        self._must_wait_since = dict.fromkeys(event["cells"], self._t)

    def _on_must_doubt(self, event):
        """As for `must_wait`, but only one candidate is away."""
        self._doubt_since = dict.fromkeys(event["cells"], self._t)

    def _on_cannot_vouch(self, event):
        self._unvouched_at[event["phone"]] = self._t

    def _refused_in_doubt(self, phone, ticket, session):
        """Its seat went with the old primary. Its request keeps the text alive, and waits even if that has expired."""
        self.shares.release(phone, self._t)
        session.kept_at, want = self._t, self._wants.get(phone)
        if want and want.ticket == ticket and want.since - session.served_at >= self._retention_s:
            want.limit_s = self._t - want.since + RESUME_S

    def _on_new_ticket(self, event):
        phone = event["phone"]
        self._tickets[phone, event["ticket"]] = self._tickets[phone, event["old"]]
        if want := self._wants.get(phone):
            want.ticket = event["ticket"]

    def _check_doubt(self, who, link, session, what):
        since = self._doubt_since.get(link.cell, inf)
        if link.opened_at >= since and self._t < since + self._retention_s:
            self.counts["answers_in_doubt"] += 1
            if not session or session.vouched_at < since:
                self._broken("doubt", f"{who} got {what} with no vouch, while a candidate was away")

    def _on_call(self, event):
        """One request to the gateway. `times` has those of the pieces of its stream."""
        self.counts[f"gateway_{event['outcome']}"] += 1
        if event["wrong"]:
            self._broken("gateway", f"{event['route']}: {event['wrong']}")
        who = f"a caller of {event['route']}"
        self._waits += [Wait(*span, PROGRESS_S, (event["cell"],), who) for span in pairwise(event["times"])]

    def _on_expect(self, event):
        self.counts[event["check"]] += 1
        if event["got"] != event["due"]:
            self._broken(event["check"], f"{event['what']} gave {event['got']!r}, not {event['due']!r}")

    def _on_switch(self, event):
        self._in_use[event["phone"]] = self._links[event["link"]]

    def _on_cut(self, event):
        """To a phone, a primary that it cannot reach has failed. One that asks for no relay may wait for the repair."""
        phone = event["phone"]
        self._cut_from[phone] = event["server"]
        if event["server"] is not None:
            self._cut[phone] = self._t
            self._allowances.append(primary_fault(own(phone), self._t))
        elif not event["relays"]:
            self._allowances.append(outage(own(phone), self._cut[phone], self._t))

    def _on_fault(self, event):
        for phone, link in self._in_use.items():
            if link.relayed and link.server in (*event["servers"], event.get("drained")):
                self._allowances.append(primary_fault(own(phone), self._t))
        if event["stops"] or event["kind"] == "absence":
            self._stopped_at[event["kind"]] = self._t
        if event["kind"] == "restart_shaper":
            self.shares.shaper_down(inf)
        # The phones' own view says who led. A cell between two primaries may be losing its next one.
        for cell, primary in self._primaries.items():
            if primary in event["servers"] or (primary is None and event["servers"]):
                self._allowances.append(primary_fault(cell, self._t, self._newest_epoch[cell]))

    def _on_repair(self, event):
        if event["stops"]:
            since = self._stopped_at[event["kind"]]
            self._allowances += [outage(cell, since, self._t) for cell in event.get("cells", self._primaries)]
        if event["kind"] == "absence":
            since = self._stopped_at["absence"]
            waiting = [phone for phone, t in self._unvouched_at.items() if t > since]
            self._allowances += [outage(own(phone), since, self._t) for phone in waiting]
        if event["kind"] == "restart_shaper":
            self.shares.shaper_down(self._t + RESUME_S)

    def _on_open(self, event):
        self._links[event["link"]] = Link(event["server"], event["cell"], opened_at=self._t)

    def _on_close(self, event):
        opened_at = link.opened_at if (link := self._links.get(event["link"])) else self._t
        renewable = opened_at < self._rotated_at and event["reason"].startswith("by server: denied: the token")
        if event["reason"].startswith("by server: denied") and not renewable:
            self._broken("denied", f"phone {event['phone']}: {event['reason']}")

    def _on_want(self, event):
        phone, why = event["phone"], event["why"]
        self._stop_wanting(phone)
        self.counts[why] += 1
        key = (phone, *event["request"])
        if not event["expect"]:
            if key not in self._sessions:
                self._sessions[key] = Session(
                    phone, event["request"], reply(self._model_seed, *event["request"]), kind=event.get("kind")
                )
                self._sessions[key].asked = self._t, event["cell"]
            self._tickets[phone, event["ticket"]] = self._sessions[key]
        limit_s = self._admission_s if why in ("ask", "probe") else RESUME_S
        self._wants[phone] = Want(
            event["ticket"], why, self._t, limit_s, event["cell"], tuple(event["cells"]), event["expect"]
        )

    def _on_away(self, event):
        """A phone that sends no `Leave` keeps its seat until it has been silent for long enough."""
        if want := self._wants.pop(event["phone"], None):
            self._progress(event["phone"], want)
        if not event.get("keeps_seat"):
            self.shares.release(event["phone"], self._t)

    def _on_relink(self, event):
        """The phone dropped its own link, so what follows is a resume."""
        self._allowances.append(Allowance(own(event["phone"]), self._t, self._t, self._t + RESUME_S))

    def _on_gave_up(self, event):
        phone, code = event["phone"], event["code"]
        want = self._wants.get(phone)
        session = self._tickets.get((phone, event["ticket"]))
        self.counts["false_hashes"] += code == "text_differs"
        kept_waiting = session and want and session.held and want.since <= session.served_at
        expired = session and self._t - session.served_at >= self._retention_s
        if code == "unknown_session" and expired and not (kept_waiting and phone in self._unvouched_at):
            self.counts["expired"] += 1
            if want:  # it is refused, and not told, while a server that could have it is unheard
                want.limit_s = self._admission_s
        elif want and code != want.expect:
            check = "lost" if code in ("position_not_saved", "unknown_session") and not want.expect else "error"
            self._broken(check, f"phone {phone} ticket {want.ticket} ({want.why}) got {code}, not {want.expect}")
        self._stop_wanting(phone)

    def _on_send(self, event):
        link, (tag, *fields) = self._links[event["link"]], event["message"]
        if tag == LEAVE:
            self.shares.release(event["phone"], self._t)
        elif link is self._in_use.get(event["phone"]) and link.server != self._cut_from.get(event["phone"]):
            self.shares.heard(event["phone"], self._t)
        self.counts["drafts"] += tag == DRAFT
        self.counts["packed"] += "packed" in event
        self.counts["trees"] += tag == DRAFT and len(fields) > 7
        self.counts["composed"] += tag == COMPOSE
        if tag in (ASK, COMPOSE, RESUME) and (session := self._tickets.get((event["phone"], fields[0]))):
            self.counts["resumes"] += tag == RESUME
            if vouch_of(event["message"]):
                self.counts["vouches"] += 1
                session.vouched_at = self._t
            origin = fields[4] if tag == RESUME and len(fields) > 4 else None
            if session.admitted_at < self._doubt_since.get(origin, -inf):  # it left before it had vouched there
                self._unvouched_at[event["phone"]] = self._t
            position = fields[2] if tag == RESUME else 0
            link.unanswered[fields[0]].append(Request(session.held, self._newest_epoch[link.cell], position))

    def _on_recv(self, event):
        phone, link, (tag, *fields) = event["phone"], self._links[event["link"]], event["message"]
        if tag == STATUS:
            relayed, link.doubt = is_relayed(fields), doubt_of(fields)
            self._status(link, *fields[:2], relayed, self._urls.index(fields[2][0]) if relayed else link.server)
            return
        if tag == PREFIXES:
            if fields[1] not in self._prefixes:
                self._broken("prefix", f"phone {phone} was sent prefixes that the operator never set")
            return
        ticket = fields[0]
        who = f"phone {phone} ticket {ticket} on link {event['link']} to s{link.server}"
        if tag == ACK and ticket >= 2**30 and not fields[2] and (phone, ticket) not in self._own_tickets:
            return  # a sign of progress, ahead of the `Admit` that names its session
        if tag == ADMIT and ticket >= 2**30:
            self._own_tickets[phone, ticket] = own_ticket(ticket, b64decode(fields[1]))
        session = self._tickets.get((phone, self._own_tickets.get((phone, ticket), ticket)))
        if is_wait(event["message"]):
            if link.doubt and session:
                self._refused_in_doubt(phone, ticket, session)
            if link.answering.pop(ticket, False) is False:  # or else it is all that follows that `Admit`
                link.doubtful[ticket] += filter(None, [self._take_request(link, ticket)])  # a later one may replace it
            return
        if tag == ACK and event.get("size", 0) % ACK_BYTES:
            self._broken("padding", f"{who} got an ack of {event['size']} bytes")
        if tag in (ADMIT, ACK) or (tag == ERROR and fields[1] == "unknown_session"):
            self._check_doubt(who, link, session, "unknown_session" if tag == ERROR else "an answer")
        if tag == REFUSE and link.doubt and session:
            self._refused_in_doubt(phone, ticket, session)
        if tag in (REFUSE, ERROR):
            self.counts["refusals"] += tag == REFUSE
            self.counts["missing_texts"] += fields[1] == "missing_text"
            self._take_request(link, ticket)
        elif session is None:
            self._broken("owner", f"{who} was served a session or position that is not its to have")
        elif tag == ADMIT:
            self._admit(who, link, ticket, session, fields[1])
        elif tag == ACK:
            self._ack(who, link, ticket, session, *fields[1:4])

    def _status(self, link, epoch, serving, relayed, speaker):
        """A relayed status is the primary's, which names itself first."""
        if (epoch, serving) != (link.epoch, link.serving) and not link.serving:
            # A server that is not serving ignores requests, but these may have reached it after it had won.
            for ticket, requests in link.unanswered.items():
                link.doubtful[ticket] += requests
            link.unanswered.clear()
        link.epoch, link.serving, link.relayed = epoch, serving, relayed
        if serving and self._leaders.setdefault((link.cell, epoch), speaker) != speaker:
            self._broken("two_primaries", f"a second server, s{speaker}, serves epoch {epoch} of cell {link.cell}")
        if epoch >= self._newest_epoch[link.cell]:
            if serving:
                self._newest_epoch[link.cell], self._primaries[link.cell] = epoch, speaker
            elif self._primaries.get(link.cell) == speaker:
                self._primaries[link.cell] = None

    @staticmethod
    def _take_request(link, ticket):
        return link.unanswered[ticket].popleft() if link.unanswered[ticket] else None

    @staticmethod
    def _answered(link, ticket, position, end):
        """An answer is to the next request in line, unless it fits only one that might have been ignored."""
        request, doubtful = link.answering.pop(ticket), link.doubtful[ticket]
        fits = request and request.position == position and end >= request.held
        while doubtful:
            if (earlier := doubtful.popleft()).position == position and not fits:
                link.unanswered[ticket].extendleft([request] if request else [])
                return earlier
        return request

    def _admit(self, who, link, ticket, session, session_id):
        if session.id not in (None, session_id) or self._owners.setdefault(session_id, session) is not session:
            self._broken("session_id", f"{who} was given the id {session_id}")
        session.id, session.admitted_at = session.id or session_id, self._t
        request = link.answering[ticket] = self._take_request(link, ticket)
        if request and link.epoch < request.newest_epoch:
            self._broken("deposed", f"{who} was admitted in epoch {link.epoch}, after {request.newest_epoch} served")
        want = self._wants.get(session.phone)
        if want and want.ticket == self._own_tickets.get((session.phone, ticket), ticket) and want.cell == link.cell:
            self.shares.admit(session.phone, link.cell, self._t)
            if want.why == "ask" and not want.admitted:
                self._progress(session.phone, want)
            want.admitted = True

    def _ack(self, who, link, ticket, session, position, tokens, finish):
        self.counts["acks"] += 1
        end = position + len(tokens)
        answer = follow(self._model_seed, session.request, session.answer, session.held, position, tokens)
        if session.request[0].endswith(EITHER):
            session.model |= answer is not session.answer
            if tokens and not session.held:
                self._check_model(who, link, session)
        else:
            self.counts["wavers"] += answer is not session.answer
        session.answer = answer
        if tokens != answer[position:end] or end > len(answer):
            self._broken("exact", f"{who} got {tokens[:8]} at {position}, not {answer[position : position + 8]}")
        if finish != (0 if end < len(answer) else 1 if answer[-1] == END else 2):
            self._broken("finish", f"{who} got finish {finish} at {end} of {len(answer)}")
        if position > session.held:
            self._broken("gap", f"{who} held {session.held} tokens and got position {position}")
        is_answer = ticket in link.answering
        request = is_answer and self._answered(link, ticket, position, end)
        if request and end < request.held:
            self._broken("lost", f"{who} had {request.held} tokens acknowledged, and then only {end} were saved")
        if not is_answer and tokens and position < link.acked_to.get(ticket, 0):
            self._broken("once", f"{who} had position {position} committed again, after {link.acked_to[ticket]}")
        link.acked_to[ticket] = end
        fresh = max(0, end - session.held) if position <= session.held else 0
        session.held += fresh
        idle_s = self._t - max(session.served_at, session.kept_at)
        if is_answer and session.held > fresh and idle_s > EXPIRY_LATE * self._retention_s:
            self._broken("expiry", f"{who} was resumed {self._t - session.served_at:.0f} s after it was last served")
        if fresh or is_answer:
            session.served_at = self._t
        if fresh and not is_answer and self._disks_stalled:
            self._broken("unsaved", f"{who} got new tokens while no disk could be written")
        if link.opened_at >= self._must_wait_since.get(link.cell, inf):
            self._broken("stopped", f"{who} got an ack after a power cut, while a candidate was away")
        if fresh and session.kind and not is_answer:
            self._gains[session.kind].append(fresh)
        self.counts["tokens"] += fresh
        self.counts["relayed_tokens"] += fresh * link.relayed
        self.counts["end_tokens"] += bool(fresh and finish == 1)
        want = self._wants.get(session.phone)
        if want and want.ticket == self._own_tickets.get((session.phone, ticket), ticket):
            if finish or (want.why == "read_back" and (is_answer or tokens)):
                self._stop_wanting(session.phone, link.epoch)
            elif fresh:
                self._progress(session.phone, want, link.epoch)

    def _progress(self, phone, want, epoch=0):
        if self._t - want.since > PROGRESS_S:
            who = f"phone {phone} ticket {want.ticket} ({want.why}, cells {list(want.cells)})"
            cells = (*want.cells, own(phone))
            self._waits.append(Wait(want.since, self._t, want.limit_s, cells, who, (want.epoch, epoch)))
        want.since, want.limit_s, want.epoch = self._t, PROGRESS_S, max(want.epoch, epoch)
        if want.admitted:
            want.cells = (want.cell,)

    def _stop_wanting(self, phone, epoch=0):
        if want := self._wants.pop(phone, None):
            self._progress(phone, want, epoch)
        self.shares.release(phone, self._t)
