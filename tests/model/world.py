"""Phones, faults and operators: each step that a history can take."""

from copy import copy
from itertools import product

from .conversion import install
from .old_cell import OldCell
from .rules import Fleet
from .state import ALL, ERROR, WAIT, Ask, R, Row, Thing, begins, blank, larger, put


class World(Fleet):
    """`which` picks among a cell's primaries, latest first. `reach` and `mask` are sets of bits."""

    def __init__(self, mutants, size, site, dates, old_phones):
        super().__init__(mutants, size, site, dates)
        self.phones, self.flying, self.backups, self.real_s = {}, [], [], 0
        self.keys = [self.rider((each % 2, each), 0, not old_phones >> each & 1) for each in range(4)]
        self.old = OldCell(size, self.unique)
        self.backup()
        self.recover(0, 0), self.recover(1, 2)
        self.judge.seen.clear()

    def rider(self, key, cell, vouches):
        self.phones[key] = Thing(cell=cell, home=None, text=(), vouches=vouches, knows=True, sent=[], ticket=0)
        return key

    def server(self, at):
        return self.servers[at % len(self.servers)]

    def term(self, cell, which):
        return (terms := self.leaders(cell)) and terms[which % len(terms)]

    def ring(self, cell, first, silent=None):
        servers = [self.server(first + each) for each in range(len(self.servers))]
        servers = [each for each in servers if each.up and (silent is None or each is not self.server(silent))]
        return sorted(servers, key=lambda server: self.sited(cell) and server.at == 1)

    def acked(self, term, key, row, late):
        ack = Thing(key=key, row=row, cell=term.cell, ticket=term.seated[key], served=self.judge.served[term.cell])
        ack.at, ack.retention = self.real_s, self.retention(term.folder)
        self.flying.append(ack) if late else self.show(ack)

    def show(self, ack):
        if (phone := self.phones[ack.key]).ticket == ack.ticket:
            self.judge.shown(ack.key, ack, joins := begins(ack.row.text, phone.text))
            if joins:
                phone.text, phone.home, phone.knows = ack.row.text, ack.cell, True

    def admitted(self, key):
        """The first two riders always send the prompt, as an app does that asks again."""
        return key[1] > 1 and self.phones[key].knows and self.phones[key].home is not None

    def ask(self, rider, which=0, first=ALL, second=ALL, late=False):
        phone = self.phones[key := self.keys[rider]]
        if not (term := self.term(phone.cell, which)):
            return None
        there = self.term(phone.home, which) if phone.home not in (None, phone.cell) else None
        to = there if there and there.lead.doubt and not term.lead.doubt else term  # a vouch may be passed on
        above = all(each is to or each.cell != to.cell or each.epoch < to.epoch for each in phone.sent)
        vouch = phone.vouches and (phone.knows or self.broken("any-process")) and (above or self.broken("any-epoch"))
        phone.ticket += vouch and not self.broken("old-ticket")
        phone.sent += [term] if to is term else [term, to]
        origin, admitted = None if phone.home == phone.cell else phone.home, self.admitted(key)
        ask = Ask(phone.text, to if vouch else None, phone.ticket, origin, admitted)
        self.flying.append(Thing(key=key, row=None, ask=ask, term=term, at=self.real_s))
        reply = self.answer(term, key, ask, first, second)
        if reply == WAIT and term.lead.doubt and origin is None:
            phone.put_off = term, self.judge.served[term.cell] + self.retention(term.folder)
        elif reply == ERROR and admitted and not phone.text and origin is None and term.lead.doubt:
            by, until = vars(phone).get("put_off", (None, 0))
            if by is term and self.judge.served[term.cell] <= until and key not in term.folder.rows:
                self.judge.fail("denied", key)  # though the missing server may have her admission
        if reply not in (None, WAIT):
            if any(reply == ERROR or not begins(reply.text, debt.text) for debt in self.judge.owed(key)):
                self.judge.fail("denied", key)
            if self.judge.owed(key) and all(debt.savers for debt in self.judge.owed(key)):
                self.see("a rider resumed who had waited past her retention")
            self.reopen(rider, 0) if reply == ERROR else self.acked(term, key, reply, late)
        return reply

    def token(self, rider, which=0, reach=ALL, late=False, steady=False):
        key = self.keys[rider]
        if (
            (term := self.term(self.phones[key].cell, which))
            and key in term.seated
            and (row := term.folder.rows.get(key))
        ):
            token = term.cell if self.broken("any-verifier") else row.engine, 0 if steady else self.unique()
            if row.rank[0] >= term.epoch or self.broken("epoch-moves"):
                put(term.folder, key, row._replace(text=(*row.text, token), stamp=self.now(term), write=self.unique()))
                self.judge.asked[key, term.cell] = self.judge.served[term.cell]
                if row := self.commit(term, key, reach):
                    self.acked(term, key, row, late)

    def arrive(self, is_ack, index):
        """A late ack, or a second copy of a request, which goes to the latest primary."""
        if messages := [each for each in self.flying if bool(each.row) == is_ack]:
            self.flying.remove(message := messages[index % len(messages)])
            if is_ack:
                self.show(message)
            elif term := self.term(message.term.cell, 0):
                direct = term is message.term or message.ask.origin is None
                if direct or self.broken("move-relayed"):
                    self.answer(term, message.key, message.ask)

    def move(self, rider):
        phone = self.phones[key := self.keys[rider]]
        phone.cell, phone.ticket, self.flying = (
            1 - phone.cell,
            phone.ticket + 1,
            [m for m in self.flying if m.key != key],
        )

    def stray(self, rider):
        """The app restarts in a cell that has handed its reply on, and asks again with no word of any other."""
        phone = self.phones[key := self.keys[rider]]
        term = self.term(1 - phone.cell, 0)
        row = term and self.write(term) and term.folder.rows.get(key)
        if row and (row.left or row.moves > 1) and phone.home == phone.cell:
            home, longest = phone.home, dict(self.judge.longest)
            self.move(rider), self.reopen(rider, 0)
            phone.home = None
            reply = self.ask(rider)
            if isinstance(reply, Row) and self.judge.sound and len(reply.text) < longest.get(reply.born, 0):
                self.judge.fail("short", key)
            self.flying = [each for each in self.flying if each.key != key]  # a repeat might find no copy to follow
            phone.home = home if phone.home is None else phone.home

    def reopen(self, rider, position):
        """The app restarts, and makes the same request from an earlier position."""
        phone = self.phones[self.keys[rider]]
        phone.text, phone.knows, phone.sent, phone.ticket = phone.text[:position], False, [], phone.ticket + 1

    def archive(self, rider):
        for term in self.terms:
            term.active.discard(self.keys[rider]), term.seated.pop(self.keys[rider], None)

    def seconds(self, number, reach=ALL):
        for _ in range(number):
            for term in self.leaders(0) + self.leaders(1):
                self.write(term, reach)
                if term.confirmed or self.broken("lone-tick"):
                    folder, term.confirmed = term.folder, False
                    folder.earlier = folder.clocks, folder.marks, folder.waits
                    folder.clocks = {line: clock + 1 for line, clock in folder.clocks.items()}
                    kept = self.retention(folder) + (not self.broken("no-margin"))
                    self.mark(folder, {line: clock - kept for line, clock in folder.clocks.items()})
                    self.sweep(term.server, term.cell)
            self.judge.served = [served + (cell in self.judge.busy) for cell, served in enumerate(self.judge.served)]
            self.judge.busy, self.real_s = set(), self.real_s + 1
            self.settle()

    def begin_short(self):
        self.began_short = True

    def lengthen(self):
        self.store.longer = self.lengthened = True
        for term in filter(self.commits, self.leaders(0) + self.leaders(1)):
            term.folder.longer = True

    def recover(self, cell, first, silent=None, listed=2, filled=True):
        servers = self.ring(cell, first, silent)
        if len(servers) >= len(self.servers) - 1:
            term = self.begin(
                cell, servers[: max(2, len(servers) - (self.broken("two-silent") and listed == 1))], listed
            )
            filled and self.fill(term)

    def site_alone(self):
        """By the later of their two records, so that emptied folders begin nothing."""
        named = max((server.folders[0] for server in self.servers[:2]), key=lambda folder: folder.promised).sited
        if self.site and self.servers[0].up and self.servers[1].up and (named or self.broken("site-unrecorded")):
            self.fill(self.begin(0, self.servers[:2], 1, store=False))

    def site_off(self):
        """An operator gives up both of the site's machines, and empties them before they start again."""
        if self.site and len(others := [each for each in self.ring(0, 2) if each.at > 1]) == len(self.servers) - 2 > 1:
            for folders, _ in self.backups:
                folders[:2] = self.backups[0][0][:2]
            self.stop(3), self.old_disks(3, 0), self.flying.clear()
            term = self.begin(0, others, 2)
            term.lead.doubt = False
            self.void(term), self.fill(term), self.see("a site was declared off")

    def site_on(self, which):
        """A record names the site once it lists both of its machines."""
        term = self.term(0, which)
        both = term and {seat.server.at for seat in self.running(term.listed)} >= {0, 1}
        if self.site and both and not term.sited and self.may_swap(term):
            term.sited = term.folder.sited = True
            self.swap(term, term.listed), self.write(term), self.see("a site was named again")

    def takeover(self, cell, first, silent=None, filled=True):
        listed = self.running(self.store.records[cell][1])
        seats = [server.seats[cell] for server in self.ring(cell, first, silent) if server.seats[cell] in listed]

        def counts(seat):
            return seat.whole or (self.broken("standby-leads") if seat is seats[0] else self.broken("standby-seconds"))

        servers = [seat.server for seat in filter(counts, seats)][:2]
        old = [server.seats[cell] for server in servers]
        if len(old) == 2 and servers[0].sure[cell] and self.anchored(old[0].term, old):
            term = self.begin(cell, servers, 1, old)
            filled and self.fill(term)

    def claim(self, cell, at):
        """The first half of a takeover: a standby wins the store, and has yet to merge another's copy."""
        (epoch, listed), seat = self.store.records[cell], (server := self.server(at)).seats[cell]
        if seat in listed[1:] and seat.whole and server.sure[cell] and not (self.sited(cell) and server.at == 1):
            claimed = server.seats[cell] = copy(seat)
            claimed.won = Thing(seat=seat, listed=listed, epoch=epoch + 1)
            self.store.records = self.store.records | {cell: (epoch + 1, ())}

    def inherit(self, cell, at, silent=None):
        """The second half. The processes that it lists follow it, whatever the store has held since."""
        at = self.server(at).at
        if (lead := self.server(at).seats[cell]) and (won := vars(lead).pop("won", None)):
            seats = [each.server.seats[cell] for each in won.listed if each.server.at not in (at, silent)]
            processes = {each.process for each in won.listed}
            seats = [s for s in seats if s and s.process in processes and s.server.folders[cell].promised < won.epoch]
            if any(s.whole and won.seat not in s.barred and self.anchored(lead.term, [lead, s]) for s in seats):
                servers = [lead.server, *(each.server for each in seats)]
                term = self.begin(cell, servers, len(seats), [lead, *seats], store=False)
                term.listed += tuple(each for each in won.listed if each.server not in servers)
                self.fill(term), self.see("a takeover merged long after its claim")

    def enlist(self, cell, which, at, filled=True):
        term, server = self.term(cell, which), self.server(at)
        new = term and server.up and server.seats[cell] not in term.listed
        follows = new and server.folders[cell].promised <= term.epoch
        if follows and (self.may_swap(term) or self.broken("standby-unlisted")):
            (self.merge if term.lead.doubt and self.broken("wait-restamps") else self.meet)(term, server)
            self.feed(term, seat := self.seat(term, server))
            self.swap(term, [each for each in term.listed if each.server is not server] + [seat])
        term and filled and self.fill(term)

    def unlist(self, cell, which, at):
        if (term := self.term(cell, which)) and self.may_swap(term):
            seats = [
                seat for seat in self.running(term.listed) if seat is term.lead or seat.server is not self.server(at)
            ]
            if len(seats) > 1 and self.anchored(term, seats):
                self.write(term), self.swap(term, seats)

    def greet(self, cell, which, at):
        """A merge that is cut off before any session."""
        if (term := self.term(cell, which)) and self.server(at).up:
            self.meet(term, self.server(at))

    def lapses(self, term):
        """A missing server may be left out with no operator's word, once it can hold nothing that anyone is owed."""
        rows = term.folder.rows
        matched = all(key in rows and begins(rows[key].text, text) for key, text in term.folder.waits)
        return (self.aged(term) or self.broken("lapse-young")) and (matched or self.broken("lapse-unmatched"))

    def census(self, cell, which=0, without=False):
        """Doubt ends, and the line goes on. `without` gives up a server that is down."""
        term, up = self.term(cell, which), self.ring(cell, 0)
        complete = term and term.lead.doubt and len(up) >= len(self.servers) - (without or self.lapses(term))
        if (
            complete
            and all(s.folders[cell].promised <= term.epoch for s in up)
            and (self.broken("deposed-census") or self.write(term))
        ):
            for server in self.servers:
                if without and not server.up:
                    self.judge.spoiled(cell, server.at, given_up=True), self.flying.clear()
                elif server.up and server is not term.server:
                    server.seats[cell] in term.listed or self.seat(term, server)
                    self.broken("census-unmerged") or self.merge(term, server)
            term.lead.doubt = False
            self.void(term)
            self.swap(term, term.listed), self.see("a census ended a doubt")

    def stop(self, mask):
        for server in (each for each in self.servers if mask >> each.at & 1):
            server.up, server.seats = False, [None, None]

    def start(self, mask):
        for server in (each for each in self.servers if mask >> each.at & 1):
            server.up = True

    def backup(self):
        self.backups.append(
            ([(list(map(copy, each.folders)), each.erasures) for each in self.servers], copy(self.store))
        )

    def old_disks(self, mask, which):
        """Backup 0 is blank."""
        for server in (each for each in self.servers if mask >> each.at & 1):
            folders, server.erasures = self.backups[which % len(self.backups)][0][server.at]
            server.folders, server.seats = list(map(copy, folders)), [None, None]
            self.judge.spoiled(0, server.at), self.judge.spoiled(1, server.at)

    def old_store(self, which):
        self.store, self.judge.amnesia = copy(self.backups[which % len(self.backups)][1]), True
        for server in self.servers:
            server.sure = [False, False]

    def skip_frame(self, cell, at, kind, index):
        """`kind` is a rider, or names another kind of frame. Tokens are never joined on after a gap."""
        folder = (server := self.server(at)).folders[cell]
        if kind == "marks":
            folder.clocks, folder.marks, folder.waits = folder.earlier
            if not self.broken("clock-not-raised"):
                folder.clocks = larger(
                    folder.clocks, dict([*folder.waits.values(), *(r.stamp for r in folder.rows.values())])
                )
        elif kind == "promise":
            folder.promised = max(0, folder.promised - 1)
        elif kind == "erasure":
            server.erasures, server.seats = server.erasures - set(sorted(server.erasures)[index:][:1]), [None, None]
        elif frames := folder.frames.get(key := self.keys[kind]):
            index = (-1 - index) % len(frames)
            row = frames[index - 1] if index else None
            for before, frame in zip(frames[index:], frames[index + 1 :], strict=False):
                whole = frame.born != before.born or not begins(frame.text, before.text or ())
                if whole or (row and (row.born, row.text) == (before.born, before.text)):
                    row = frame
                elif row and frame.text == before.text and self.broken("gap-takes-rank"):
                    row = row._replace(rank=frame.rank, stamp=frame.stamp)
            folder.rows, folder.frames = (
                {k: v for k, v in d.items() if k != key} for d in (folder.rows, folder.frames)
            )
            row and put(folder, key, row)
            self.see("a session's frame was skipped")
        self.unsound(server, cell, "frame-stays-listed")

    def drop(self, cell, at):
        old, new = (server := self.server(at)).folders[cell], blank()
        if self.broken("drop-marks"):
            new.clocks, new.marks = old.clocks, larger(old.marks, old.clocks)
        vars(old).update(vars(new))
        self.unsound(server, cell, "drop-stays-listed")

    def unsound(self, server, cell, mutant):
        if not self.broken(mutant):
            server.seats[cell] = None
        self.sweep(server, cell), self.judge.spoiled(cell, server.at)

    def remove(self, cell, asleep):
        """The cell is out of the fleet file for R, which ends its debts, and is then put back."""
        self.judge.removed |= {debt.born: len(debt.text) for debt in self.judge.debts if debt.cell == cell}
        self.judge.release("excused: its cell was removed", lambda debt: debt.cell == cell), self.flying.clear()
        for server in (each for each in self.servers if each.up and not asleep >> each.at & 1):
            self.drop(cell, server.at)

    def erase(self, owner, retry=False, reach=ALL):
        last = next((each for each in reversed(self.judge.erasures) if each.owner == owner), None)
        retry, new = retry and last and not last.done, (owner, self.unique())
        name = (last.id if retry else new) if not self.broken("id-reused") else self.store.unfinished.get(owner) or new
        name = new if self.broken("retry-new-id") else name
        if retry:
            self.see("an erasure was retried")
        else:
            self.judge.erasures.append(last := Thing(owner=owner, id=name, start=self.unique()))
        self.store.erasures |= {name}
        for server in (reached := [each for each in self.servers if each.up and reach >> each.at & 1]):
            self.hear(server, {name})
        last.done = len(reached) >= len(self.servers) - self.broken("early-exit")
        self.store.unfinished = self.store.unfinished | {owner: None if last.done else name}
        rows = (item for server in self.servers for folder in server.folders for item in folder.rows.items())
        if last.done and any(key[0] == owner and row.text and row.born < last.start for key, row in rows):
            self.judge.fail("erased")

    def before(self, name, *arguments):
        getattr(self.old, name)(*arguments)

    def upgrade(self, first=0, dead=None):
        """The fleet stops, and starts on converted folders. The first census goes without a server that is dead."""
        install(self.old, self)
        self.judge.amnesia = True  # an older release's record names no line
        self.stop(ALL), self.start(ALL), self.stop(0 if dead is None else 1 << self.server(dead).at)
        for cell in 0, 1:
            self.recover(cell, first), self.census(cell, without=True)

    def calm(self, dead=None):
        """Faults stop, with at most one server dead, and no operator acts. Each rider asks every second."""
        self.start(ALL), self.stop(0 if dead is None else 1 << self.server(dead).at)
        for cell in 0, 1:

            def serving(cell=cell):
                return (term := self.term(cell, 0)) and self.commits(term)

            self.terms.sort(key=lambda term: bool(self.commits(term)))
            serving() or self.takeover(cell, 0)
            serving() and self.census(cell)
            if not serving() or (dead is None and self.term(cell, 0).lead.doubt):
                self.recover(cell, 0)
            self.keys += [self.rider((0, self.unique() + 4), cell, vouches) for vouches in (False, True)]
            if not isinstance(self.ask(-1), Row):
                self.judge.fail("starved")
        waiting = range(len(self.keys))
        for _ in range(R + 3):
            self.settle()
            if waiting := [rider for rider in waiting if self.ask(rider) in (None, WAIT)]:
                self.seconds(1), self.see("a rider waited in the calm")
        for phone, key in ((self.phones[self.keys[rider]], self.keys[rider]) for rider in waiting):
            row = self.term(phone.cell if phone.home is None else phone.home, 0).folder.rows.get(key)
            has = begins(row and row.text, phone.text) and not any(
                self.erased(s, key, row) for s in self.servers if row
            )
            has = has and (row or not self.admitted(key))
            if (has and (not (row and row.left) or self.judge.owed(key))) or dead is None:
                self.judge.fail("starved")
            self.see("excused: a rider waits for the dead server, naming text that her cell lacks")

    def settle(self):
        def held(ack):
            return not ack.row or self.judge.holders(ack.cell, ack.key, ack.row.text, ack.row.write)

        self.flying = [each for each in self.flying if self.real_s - each.at <= 2 and held(each)]
        for term in self.terms:
            term.seated = {key: ticket for key, ticket in term.seated.items() if key in term.folder.rows}
        self.judge.audit()
        for cell in 0, 1:
            serving = list(filter(self.commits, self.leaders(cell)))
            if len(serving) > 1:
                self.judge.fail("two")
            for term, debt in product(serving, (debt for debt in self.judge.debts if debt.cell == cell)):
                row = term.folder.rows.get(debt.key)
                if (not term.lead.doubt or debt.key in term.lead.cleared) and not begins(row and row.text, debt.text):
                    self.judge.fail("denied", debt.key)
