"""The rules of expiry, erasure, ranking and doubt. `broken(NAME)` is where a mutant departs from them."""

from itertools import count

from .judge import Judge
from .state import ALL, CLOSED, ERROR, SHORT_R, WAIT, R, Row, Thing, begins, blank, larger, put

CONVERTED = (0, 0)  # the rank of a session that nobody has asked for since the upgrade


class Fleet:
    """The mutants. A seat is one process's place in one term, with all that it keeps only in memory."""

    def __init__(self, mutants, size, site, dates):
        self.broken, self.unique, self.terms = frozenset(mutants).__contains__, count(1).__next__, []

        def fresh():
            return {
                "up": True,
                "folders": [blank(), blank()],
                "erasures": frozenset(),
                "seats": [None] * 2,
                "sure": [True] * 2,
            }

        self.servers = [Thing(at=at, **fresh()) for at in range(size)]
        self.store = Thing(
            records={0: (0, ()), 1: (0, ())}, erasures=frozenset(), unfinished={}, filters={}, told=frozenset()
        )
        self.store.lines, self.began_short, self.lengthened = {}, False, False
        self.judge = Judge(self.servers)
        self.arrived = set()  # the departures that were taken. One of the two cells is supposed to remember each.
        self.see, self.site, self.dates = self.judge.seen.add, site, dates

    def running(self, seats):
        return [seat for seat in seats if seat.server.seats[seat.term.cell] is seat]

    def leaders(self, cell):
        self.terms = [term for term in self.terms if term.server.seats[term.cell] is term.lead]
        return [term for term in reversed(self.terms) if term.cell == cell]

    def sited(self, cell):
        """With a site disk, server 0 is the first cell's home, and server 1 the disk."""
        return self.site and cell == 0

    def anchored(self, term, seats):
        """A term is bound to the site by its record, and not by the fleet file."""
        return not term.sited or any(seat.server.at < 2 for seat in seats) or self.broken("list-off-site")

    def enough(self, term, places):
        if term.sited and places >= ({0} if self.broken("home-alone") else {0, 1}):
            return True
        anchored = not term.sited or places & {0, 1} or self.broken("write-off-site")
        return anchored and len(places) >= max(2, len(term.listed) - 1)

    def commits(self, term):
        return self.enough(term, {seat.server.at for seat in self.running(term.listed)})

    def now(self, term):
        return term.line, term.folder.clocks.get(term.line, 0)

    def retention(self, folder):
        return SHORT_R if self.began_short and not folder.longer else R

    def aged(self, term):
        return self.now(term)[1] > self.retention(term.folder)

    def mark(self, folder, marks, hasty=None):
        """Each mark says whether it was made under the shorter retention."""
        risen = {line for line, mark in marks.items() if mark > folder.marks.get(line, 0)}
        hasty = (risen if self.retention(folder) < R else set()) if hasty is None else hasty & risen
        folder.marks, folder.hasty = larger(folder.marks, marks), folder.hasty - risen | hasty

    def rescue(self, folder, other):
        """A copy that was served under the longer retention moves what a hasty mark would take to a twin line."""
        for line in other.hasty if folder.longer and not self.broken("hasty-binds") else ():
            twin, clock = (line, folder.marks.get(line, 0)), max(each.clocks.get(line, 0) for each in (folder, other))
            for key, row in folder.rows.items():
                if row.stamp[0] == line and clock - R - 1 <= row.stamp[1] < other.marks.get(line, 0):
                    folder.clocks = larger(folder.clocks, {twin: clock})
                    put(folder, key, row._replace(stamp=(twin, row.stamp[1]))), self.see("a hasty mark was overruled")

    def erased(self, server, key, row):
        return any(each[0] == key[0] and each not in row.names for each in server.erasures)

    def fresh(self, folder, stamp):
        return stamp[1] >= folder.marks.get(stamp[0], 0)

    def filtered(self, folder, key, row):
        """An erasure from before the upgrade tests the stamp that the session had then, whatever it has now."""
        if not row.old or (self.broken("filter-live-stamp") and row.stamp[0] != row.old.line):
            return False
        return any(row.old.second < folder.filters.get((key[0], line), 0) for line in (None, row.old.line))

    def kept(self, folder, key, row):
        """The row, if it lives. One that would expire takes the stamp of a saved request that it matches."""
        if self.filtered(folder, key, row):
            return None
        if self.fresh(folder, row.stamp):
            return row
        late = row.stamp[1] < folder.gone.get(key, {}).get(row.stamp[0], 0) and not self.broken("wait-revives")
        waits = () if late or self.broken("wait-restamps") else folder.waits.items()
        waits = (wait for wait in waits if wait[0][1] or not self.broken("ask-unsaved"))
        matching = (stamp for (each, text), stamp in waits if key == each and begins(row.text, text))
        return next((row._replace(stamp=stamp) for stamp in matching), None)

    def wait_from(self, folder, key, marks):
        """The earliest of a session's saved requests counts."""
        if any(each == key for each, _ in folder.waits):
            marks = {line: min(mark, marks.get(line, 0)) for line, mark in folder.gone.get(key, {}).items()}
        folder.gone = folder.gone | {key: marks}

    def stands(self, folder, wait, stamp):
        voided = (each == wait and line == stamp[0] and second >= stamp[1] for each, (line, second) in folder.void)
        return self.fresh(folder, stamp) and not any(voided)

    def void(self, term):
        """A cell with no doubt gives a final error for text that it lacks, so no old disk may bring that back."""
        for (key, text), stamp in () if term.lead.doubt else term.folder.waits.items():
            if not begins((row := term.folder.rows.get(key)) and row.text, text):
                term.folder.void |= {((key, text), stamp)}
        self.sweep(term.server, term.cell)

    def sweep(self, server, cell):
        folder = server.folders[cell]
        folder.waits = {wait: stamp for wait, stamp in folder.waits.items() if self.stands(folder, wait, stamp)}
        rows = {k: self.kept(folder, k, row) for k, row in folder.rows.items() if not self.erased(server, k, row)}
        folder.rows, folder.frames = ({k: d[k] for k in rows if rows[k]} for d in (folder.rows, folder.frames))
        for key in folder.rows:
            put(folder, key, rows[key])

    def hear(self, server, erasures):
        if not erasures <= server.erasures:
            server.erasures |= erasures
            self.sweep(server, 0), self.sweep(server, 1)

    def later(self, term, ours, theirs):
        """Seconds are compared only within a line."""
        if ours[0] == theirs[0]:
            return min(ours, theirs) if self.broken("earlier-stamp") else max(ours, theirs)
        own = [stamp for stamp in (ours, theirs) if stamp[0] == term.line or self.broken("any-stamp")]
        return own[0] if own else self.now(term)

    def joint(self, term, ours, theirs):
        """Of two earlier lines' stamps the lesser age is kept, in a line that no other disk's clock can age."""
        folder, (line, second) = term.folder, self.now(term)
        younger = min(ours, theirs, key=lambda stamp: folder.clocks.get(stamp[0], 0) - stamp[1])
        age = (clock := folder.clocks.get(younger[0], 0)) - younger[1]
        if len({ours[0], theirs[0], line}) < 3 or age <= 0 or self.broken("any-stamp"):
            return self.later(term, ours, theirs)
        folder.clocks = larger(folder.clocks, {(line, clock - second, "joint"): clock})
        self.see("two stamps kept the lesser age")
        return younger if self.broken("younger-stamp") else ((line, clock - second, "joint"), clock - age)

    def choose(self, ours, theirs):
        """The copy whose request was taken later wins, and then the longer.

        A loser that goes on from the winner's end gives it that tail. The rank then stands for the winner's part alone.
        """
        if ours.text is None or theirs.text is None:
            return theirs if ours.text is None else ours
        short, long = sorted((theirs, ours), key=lambda row: len(row.text))
        if differ := short.engine != long.engine or not begins(long.text, short.text):
            self.see("copies differed")
        if ours.rank == theirs.rank == CONVERTED and ours.old and theirs.old:
            later = max(long, short, key=lambda row: row.old.progress)
            return later if (differ or self.broken("old-prefix-wins")) and not self.broken("old-longest") else long
        if self.broken("prefix-own-epoch") and not differ and short.text != long.text:
            return long
        if self.broken("longest") or not (differ or not self.broken("prefix-wins")):
            return long._replace(rank=max(ours.rank, theirs.rank))
        moved = short.moves > long.moves  # so that tail was handed on, and has expired
        if differ or moved or short.rank <= long.rank or short.text == long.text or self.broken("prefix-cuts"):
            return max(ours, theirs, key=lambda row: (row.rank, len(row.text)))
        part = (short.rank[0], short.rank[1] - 1, len(short.text))
        self.see("a winner took a tail")
        short = short._replace(moves=long.moves, left=long.left) if long.moves > short.moves else short
        return short._replace(text=long.text, rank=max(long.rank, short.rank if short.rank[2:] else part))

    def outranks(self, term, ours, theirs):
        """A rank past the primary's own epoch was forgotten. A request that this line has taken came after it."""
        taken = ours.rank[0] >= term.recovered and ours.stamp[0] == term.line
        return theirs.rank[0] > term.epoch and theirs.rank > ours.rank and taken and not self.broken("forgotten-wins")

    def close(self, term):
        """Once a line is as old as the retention, all that is stamped on any other has expired."""
        folder = term.folder
        due = (self.aged(term) or self.broken("close-young")) and not self.broken("never-close")
        if due and (
            lines := [line for line in folder.clocks if line != term.line and folder.marks.get(line) != CLOSED]
        ):
            self.mark(folder, dict.fromkeys(lines, CLOSED))
            self.sweep(term.server, term.cell), self.see("a line closed")

    def meet(self, term, server):
        """The first part of a merge: erasures, clocks, marks and saved requests."""
        ours, theirs = term.folder, server.folders[term.cell]
        term.heard |= server.erasures
        self.rescue(ours, theirs), self.rescue(theirs, ours)
        ours.filters, ours.told = larger(ours.filters, theirs.filters), ours.told | theirs.told
        ours.void |= theirs.void
        if not self.broken("sets-uncompared"):
            self.hear(term.server, server.erasures), self.hear(server, term.server.erasures)
        closed = theirs.marks.get(term.line) == CLOSED
        if closed and term.listed and not self.commits(term) and not self.broken("sleeper-restamps"):
            term.server.seats[term.cell] = None
            self.see("a primary that had slept met its own line closed")
        elif closed and not self.broken("no-new-line"):
            self.see("own line closed, at a primary that goes on")
            term.line = self.unique()
            ours.clocks, ours.waits = ours.clocks | {term.line: 0}, dict.fromkeys(ours.waits, (term.line, 0))
            for key, row in ours.rows.items():
                put(ours, key, row._replace(stamp=self.now(term)))
        if not self.broken("clocks-unmerged"):
            ours.clocks = larger(ours.clocks, theirs.clocks)
            self.mark(ours, theirs.marks, theirs.hasty)
        ours.longer |= theirs.longer
        for wait, stamp in theirs.waits.items():
            if self.fresh(ours, stamp) and not self.broken("wait-unmerged"):
                self.wait_from(ours, wait[0], theirs.gone.get(wait[0], {}))
                ours.waits = ours.waits | {wait: self.later(term, ours.waits.get(wait, stamp), stamp)}
        self.sweep(term.server, term.cell)
        if self.broken("close-unconfirmed"):
            self.close(term)

    def merge(self, term, server):
        self.meet(term, server)
        for key, theirs in server.folders[term.cell].rows.items():
            theirs = self.kept(term.folder, key, theirs) or theirs
            ours, alive = term.folder.rows.get(key), self.fresh(term.folder, theirs.stamp)
            any_age = ours and term.lead.doubt and key not in term.lead.cleared and self.broken("wait-restamps")
            if (any_age or self.kept(term.folder, key, theirs)) and not self.erased(term.server, key, theirs):
                if ours and self.outranks(term, ours, theirs):
                    ours = ours._replace(rank=(theirs.rank[0], self.unique()))
                    self.see("a session was ranked above a copy from a forgotten epoch")
                row = self.choose(ours or theirs, theirs)
                if not alive and row.text != (ours and ours.text):
                    self.see("a returning copy was taken despite its age")
                ours = ours or theirs
                if key in self.judge.forgot and self.dates != "right":
                    one, other = sorted(((each.engine, *(each.text or ())) for each in (ours, theirs)), key=len)
                    self.judge.muddled |= set() if begins(other, one) else {key}
                if row.rank[2:] and key in term.seated:
                    row = row._replace(rank=(row.rank[0], self.unique()))
                stamp = self.joint(term, ours.stamp, theirs.stamp) if alive else ours.stamp
                put(term.folder, key, row._replace(stamp=stamp, write=max(ours.write, theirs.write)))

    def feed(self, term, seat):
        """A standby syncs every write so far. One that is not whole gets only the running sessions."""
        ours, theirs = term.folder, seat.server.folders[term.cell]
        keys = seat.first if self.broken("standby-lacks-woken") else term.active
        if theirs.clocks != ours.clocks:
            theirs.earlier = theirs.clocks, theirs.marks, theirs.waits
        theirs.clocks, theirs.marks, theirs.waits = ours.clocks, ours.marks, ours.waits
        theirs.longer, theirs.hasty = ours.longer, ours.hasty
        theirs.filters, theirs.told, theirs.void, theirs.gone = ours.filters, ours.told, ours.void, ours.gone
        for key, row in ours.rows.items():
            if seat.whole or key in keys:
                put(theirs, key, row)
        seat.doubt, seat.cleared = term.lead.doubt, term.lead.cleared if seat.whole else term.lead.cleared & keys
        theirs.cleared, theirs.sited = seat.cleared, term.sited
        self.hear(seat.server, term.server.erasures), self.sweep(seat.server, term.cell)

    def write(self, term, reach=ALL):
        """The servers that synced it, if that confirms it."""
        seats = [seat for seat in self.running(term.listed) if seat is not term.lead and reach >> seat.server.at & 1]
        for seat in seats:
            self.feed(term, seat)
        if self.enough(term, places := {seat.server.at for seat in (term.lead, *seats)}):
            term.confirmed = True
            self.judge.busy.add(term.cell), self.close(term)
            return places
        return None

    def seat(self, term, server):
        seat = Thing(term=term, server=server, whole=False, doubt=True, cleared=frozenset(), first=set(term.active))
        before = server.seats[term.cell]  # its process is the same for as long as it has had one
        seat.process, seat.barred = (before.process, before.barred) if before else (self.unique(), frozenset())
        server.seats[term.cell], server.folders[term.cell].promised = seat, term.epoch
        server.folders[term.cell].sited = term.sited
        return seat

    def swap(self, term, listed):
        term.listed = tuple(listed)
        self.store.records = self.store.records | {term.cell: (term.epoch, term.listed)}
        lines = [line for line in term.folder.clocks if term.folder.marks.get(line) != CLOSED]
        self.store.lines = self.store.lines | {term.cell: () if self.broken("lines-unrecorded") else lines}
        for server in self.servers:
            server.sure[term.cell] = True

    def may_swap(self, term):
        here = self.running(term.listed)
        sure = term.server.sure[term.cell] and self.store.records[term.cell] == (term.epoch, term.listed)
        if not (sure or self.commits(term)):
            return False
        if not sure and not self.broken("unbarred"):  # the store may have lost the claim of one that does not confirm
            for seat in here:
                seat.barred |= {each for each in term.listed if each not in here}
        return self.anchored(term, here)

    def begin(self, cell, servers, listed, old=(), store=True):
        """A takeover by the `old` seats, or else a recovery. The first of the servers leads."""
        epoch = 1 + max(self.store.records[cell][0] * store, *(server.folders[cell].promised for server in servers))
        date = {"right": 0, "1970": -CLOSED, "one in 2099": CLOSED * (servers[0].at == 2)}[self.dates] + self.unique()
        epoch = max(epoch, date) if not self.broken("undated-epoch") and not old else epoch
        term = Thing(
            cell=cell, epoch=epoch, server=servers[0], folder=servers[0].folders[cell], confirmed=False, listed=()
        )
        term.sited = old[0].term.sited if old else self.sited(cell) and any(server.at < 2 for server in servers)
        term.recovered = old[0].term.recovered if old else epoch
        term.active, term.seated, term.heard = set(), {}, self.store.erasures if store else frozenset()
        term.line, term.since = (
            (old[0].term.line, old[0].term.since) if old else (self.unique(), self.judge.served[cell])
        )
        if self.broken("same-line") and not old:
            term.line = next(reversed(term.folder.clocks), term.line)
        recorded = self.store.lines.get(cell, ()) if store else ()
        term.folder.clocks = dict.fromkeys((term.line, *recorded), 0) | term.folder.clocks
        term.inherited = old[0].term.inherited if old else {debt.key for debt in self.judge.debts if debt.cell == cell}
        self.judge.amnesia |= not store
        term.lead, *seats = [self.seat(term, server) for server in servers]
        lead = term.lead
        if old:
            lead.doubt = all(seat.doubt for seat in old) and not self.broken("takeover-sure")
            lead.cleared = lead.cleared.union(*((s.term.lead if self.broken("mark-first") else s).cleared for s in old))
        elif self.broken("mark-on-disk"):
            lead.cleared = term.folder.cleared
        if not self.broken("store-unread"):
            self.hear(term.server, term.heard)
        if store and cell == 0:
            term.folder.filters = larger(term.folder.filters, self.store.filters)
            term.folder.told |= self.store.told
            self.sweep(term.server, cell)
        for server in servers[1:]:
            self.merge(term, server)
        term.folder.longer |= store and "longer" in vars(self.store)
        if not old:
            lead.doubt = len(servers) < len(self.servers) and not (
                self.broken("no-doubt") if store else self.broken("site-sure")
            )
        seats.sort(key=lambda seat: self.sited(cell) and seat.server.at > 1)
        lead.whole, term.listed = True, (lead, *seats[:listed])
        if store:
            self.swap(term, term.listed)
        self.terms.append(term), self.void(term)
        self.see(("a takeover" if old else "a recovery" if store else "a site's own term") + " in doubt" * lead.doubt)
        return term

    def fill(self, term):
        """The listed standbys exchange the archive with their primary, and are then whole."""
        for seat in self.running(term.listed):
            if not seat.whole:
                self.merge(term, seat.server)
                seat.whole = True
                self.feed(term, seat)

    def made(self, term, key, text):
        born, names = self.unique(), frozenset() if self.broken("names-none") else term.server.erasures
        self.judge.knew[born] = term.heard | term.server.erasures
        return Row(text, (0, 0), self.now(term), names, term.cell, born, 0)

    def clear(self, term, key, ask, row):
        """Why the session may be served, if it may."""
        text = row and row.text
        if not term.lead.doubt or key in term.lead.cleared or (not row and self.broken("unknown-served")):
            return "no doubt"
        vouched = ask.vouch is term or (ask.vouch and self.broken("any-term") and ask.vouch.cell == term.cell)
        if vouched and ((begins(text, ask.text) and (row or not ask.admitted)) or self.broken("unmatched")):
            return "a vouch"
        if self.aged(term) or (self.broken("clear-young") and self.now(term)[1] == R):
            lacking = ask.admitted and not row and not self.broken("admission-lapses")
            matched = all(begins(text, named) and not lacking for each, named in term.folder.waits if each == key)
            if (
                (matched or self.broken("clear-short"))
                if not self.broken("age-clears-unknown-only")
                else key not in term.folder.rows
            ):
                return "the line's age"
        if ask.origin is not None and self.broken("handed-on" if ask.origin == term.cell else "move-unvouched"):
            return "no doubt"
        return None

    def wait(self, term, key, ask, reach):
        """A waiting request is saved, so that no copy which matches it expires."""
        folder, row = term.folder, term.folder.rows.get(key)
        if not self.broken("wait-unsaved"):
            self.wait_from(folder, key, folder.marks)
            folder.waits = folder.waits | {(key, ask.text): self.now(term)}
        if self.broken("wait-restamps"):
            put(folder, key, (row or self.made(term, key, None))._replace(stamp=self.now(term))), term.active.add(key)
        if row and self.broken("wait-takes-epoch"):
            put(folder, key, row._replace(rank=(term.epoch, 0)))
        if savers := self.write(term, reach):
            if self.retention(term.folder) == R:
                self.judge.waited(term.cell, key, ask.text, savers)
            if (row or ask.text) and not (self.broken("wait-untold") or self.broken("wait-before-fetch")):
                for other in filter(self.commits, self.leaders(1 - term.cell)):
                    self.sought(other, key, ask)
            return WAIT
        return None

    def sought(self, term, key, ask):
        """The record store tells a cell of a request that waits in the other."""
        if row := (folder := term.folder).rows.get(key):
            self.judge.asked[key, term.cell] = self.judge.served[term.cell]
            if self.clear(term, key, ask._replace(vouch=None, origin=None), row):
                put(folder, key, row._replace(stamp=self.now(term))), term.active.add(key)
            else:
                self.wait_from(folder, key, folder.marks)
                folder.waits = folder.waits | {(key, ask.text): self.now(term)}
            self.write(term)

    def take(self, term, key, ask, row, replaced):
        """An epoch is forgotten if the store and all who answered had lost it. Only a phone that recalls it is safe."""
        top = self.judge.top.setdefault((key, term.cell), term)
        if term.epoch > top.epoch:
            self.judge.top[key, term.cell] = term
        elif (
            top is not term
            and self.commits(term)
            and not (term.lead.doubt and ask.vouch and top in self.phones[key].sent)
        ):
            self.judge.forgot.add(key), self.see("a session taken again in a forgotten epoch")
        old = term.folder.rows.get(key)
        if replaced:
            self.judge.buried.pop((term.cell, key), None)
        elif row.born < self.judge.buried.get((term.cell, key), 0):
            self.judge.fail("revived")
        order = (
            self.unique()
            if not self.broken("rank-by-replacement")
            else (old.rank[1] if old and old.rank[0] == term.epoch else 0) + replaced
        )
        epoch = max(term.epoch, old.rank[0]) if old and not self.broken("forgotten-wins") else term.epoch
        rank = row.rank if replaced and self.broken("epoch-moves") else (epoch, order)
        stamp = row.stamp if replaced and self.broken("stamp-moves") else self.now(term)
        if self.broken("cut-tail") and term.lead.doubt and key not in term.lead.cleared:
            row = row._replace(text=ask.text)
        put(term.folder, key, row._replace(rank=rank, stamp=stamp, write=self.unique()))
        term.lead.cleared |= {key}
        term.active.add(key)

    def untaken(self, term, key, ask, row):
        """Whether a cell that was handed that copy, and lacks it, never took it. If not, it has expired there."""
        left, aged = row.left, self.aged(term) and len(ask.text) <= len(row.text)
        if term.lead.doubt and left[0] != term.line and not (aged or self.broken("doubt-never-took")):
            return self.wait(term, key, ask, ALL)
        marks = term.folder.gone[key] if (key, ask.text) in term.folder.waits else term.folder.marks
        arrived = (row.born, left) in self.arrived or self.broken("unreported-expires")
        return left[1] >= marks.get(left[0], 0) or not arrived or self.broken("expired-never-took")

    def fetch(self, term, source, key, ask):
        """The copy to go on from, or ERROR if it has expired. One that was handed on counts only if nobody took it."""
        if not self.write(source):
            return None
        self.judge.asked[key, source.cell] = self.judge.served[source.cell]
        self.hear(term.server, source.server.erasures)
        ours, theirs = term.folder.rows.get(key), source.folder.rows.get(key)
        if ask.origin == source.cell:
            follows = ours and theirs and theirs.left and ours.moves > theirs.moves
        else:
            follows = ours and (not theirs or ours.moves >= theirs.moves)
        if follows and ours.left:
            if (untaken := self.untaken(source, key, ask, ours)) is not False:
                fenced = untaken is True and theirs and theirs.left and not self.broken("untaken-unsaved")
                earlier = fenced and theirs.moves < ours.moves  # so even a copy in doubt may take a new rank
                if earlier or (fenced and self.clear(source, key, ask._replace(vouch=None, origin=None), theirs)):
                    self.take(source, key, ask, theirs, False), self.write(source)
                return ours if untaken is True else untaken
            if not theirs or theirs.left:
                return ERROR
        if not self.clear(source, key, ask._replace(origin=source.cell), theirs):
            return self.wait(source, key, ask, ALL)
        if not theirs or theirs.text is None:
            return ours if ours and ours.moves and not ours.left else ERROR
        if theirs.left and ours and ours.moves > theirs.moves:
            return ours
        if theirs.left and ask.vouch is not term and (untaken := self.untaken(term, key, ask, theirs)) is not True:
            return ERROR if untaken is False else untaken
        self.take(source, key, ask, theirs._replace(left=self.now(term)), False), source.seated.pop(key, None)
        return self.commit(source, key, ALL)

    def answer(self, term, key, ask, first=ALL, second=ALL):
        """A row, WAIT, ERROR or nothing. `first` is who syncs the write after the request, and `second` the next."""
        judge, replaced, now = self.judge, False, self.judge.served[term.cell]
        if not self.write(term, first) and not self.broken("unconfirmed"):
            return None
        row, arrival = term.folder.rows.get(key), None
        if row and row.text and now - judge.asked[key, term.cell] > R + 2 and now - term.since > 2 * R + 4:
            judge.fail("overdue")
        judge.asked[key, term.cell] = now
        asked = [term, *self.leaders(1 - term.cell) * bool(ask.origin not in (None, term.cell) or (row and row.left))]
        behind = (each for each in asked if self.lengthened and self.retention(each.folder) < R)
        if any(each.lead.doubt and self.aged(each) for each in behind):
            judge.release("excused: asked for in a doubt that knows no longer retention", lambda debt: debt.key == key)
        if ask.origin not in (None, term.cell) or (row and row.left and not self.broken("left-is-whole")):  # a move
            if not (source := next(filter(self.commits, self.leaders(1 - term.cell)), None)):
                return None
            if not (not self.broken("wait-before-fetch") or ask.vouch is term or self.clear(term, key, ask, row)):
                judge.waited(ask.origin, key, ask.text, self.write(source))
                return self.wait(term, key, ask, second)
            if (carried := self.fetch(term, source, key, ask)) in (None, WAIT):
                return carried and self.wait(term, key, ask, second)
            row = ours = term.folder.rows.get(key)
            if carried != ERROR:  # an old erasure reached one cell only
                carried = carried._replace(old=None)
                for each in judge.old_erasures:
                    each.spared.add(carried.born)
            if carried != ERROR and self.broken("erasures-renamed"):
                carried = carried._replace(names=term.server.erasures)
            if carried == ERROR or self.erased(term.server, key, carried):
                row = None
            else:
                row = row if row and not row.left else None
                if ours and self.broken("prefix-joined") and begins(carried.text, ours.text):
                    carried = carried._replace(engine=ours.engine)
                if not (row and row.text and row.engine == carried.engine and begins(row.text, carried.text)):
                    self.see("a move" + " into doubt" * term.lead.doubt + " replaced a copy" * bool(ours))
                    row = carried
                replaced, moves = row is carried, max(carried.moves, ours.moves if ours else 0) + 1
                row = row._replace(moves=moves, left=None)
                arrival = carried.born, carried.left
        if not (why := self.clear(term, key, ask, row)):
            return self.wait(term, key, ask, second)
        if arrival:
            self.arrived.add(arrival)
            judge.taken[row.born] = term.cell, now + self.retention(term.folder)
        if not row and why == "the line's age" and key in term.inherited and self.write(term):
            judge.bury(term.cell, key, self.unique())
        if not begins(row and row.text, ask.text):
            return ERROR
        if not row or row.text is None:
            if ask.admitted or (ask.origin is not None and key in term.folder.rows):
                return ERROR
            row = self.made(term, key, ())._replace(moves=old.moves + 1 if (old := term.folder.rows.get(key)) else 0)
        self.see(f"cleared by {why}"), self.take(term, key, ask, row, replaced)
        term.seated[key] = ask.ticket
        return self.commit(term, key, second)

    def commit(self, term, key, reach):
        self.sweep(term.server, term.cell)
        if (places := self.write(term, reach)) and (row := term.folder.rows.get(key)):
            if row.text:
                self.judge.sent(term, key, row)
                if sum(seat.whole for seat in self.running(term.listed) if seat.server.at in places) < 2:
                    self.see("an ack rested on a standby without the archive")
            return row
        return None
