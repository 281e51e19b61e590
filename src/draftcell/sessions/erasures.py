"""The fleet's erasures: one set, which only grows, so copies of it can meet in any order.

An erasure is an owner's hash and an id. A session names the erasures of its owner that were known when it was made, and
is dead wherever another is known, unless their dates show that it began after that one (`births`).

A gateway's session may have a second owner, the user whom its caller named. Either one's erasure takes it.

The set is kept in 256 parts, by the first byte of the owner's hash, and each part has a checksum. Two copies compare
those sums, and send only the parts that differ. Erasures are always packed end to end, at 20 bytes each.
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, combinations, groupby
from math import inf
from operator import itemgetter

from draftcell.ports import ErasureWrite, StoredErasures
from draftcell.protocol.erasures import ERASURE_BYTES as ERASURE_BYTES
from draftcell.protocol.erasures import ID_BYTES as ID_BYTES
from draftcell.protocol.erasures import OWNER_BYTES as OWNER_BYTES
from draftcell.protocol.erasures import PARTS, SUM_BYTES, Birth
from draftcell.protocol.peer import Origin
from draftcell.protocol.phone import Mark
from draftcell.sessions.births import born_on, date_of, is_amendment, outlives
from draftcell.sessions.converted import reaches

MOST_A_WRITE = 100  # etcd takes 128 steps in a transaction
MOST_OUT_OF_ORDER = 5  # of one user's newest erasures, which may have reached a cell in any order
EMPTY_SUM = bytes(SUM_BYTES)
NO_SUMS = EMPTY_SUM * PARTS


def owner(phone: str) -> bytes:
    """Stands for a phone where its name should not be kept."""
    return hashlib.sha256(phone.encode()).digest()[:OWNER_BYTES]


def owners_of(phone: str, user: bytes | None) -> list[bytes]:
    """Whose erasures take a session of that phone and user."""
    own = owner(phone)
    return [own] if user is None or user == own else [own, user]


def takes(erasure: bytes, born: float) -> bool:
    """Of a session that does not name it. An amendment's date is wrong, so it must not take all that is older."""
    if is_amendment(erasure):
        return born in (date_of(erasure), -inf)
    return not outlives(born, date_of(erasure))


def unpack(packed: bytes, size: int = ERASURE_BYTES) -> list[bytes]:
    return [packed[at : at + size] for at in range(0, len(packed) - size + 1, size)]


def owners(packed: bytes) -> set[bytes]:
    return {erasure[:OWNER_BYTES] for erasure in unpack(packed)}


def sum_of(part: bytes) -> bytes:
    """The part must be sorted."""
    return hashlib.blake2b(part, digest_size=SUM_BYTES).digest() if part else EMPTY_SUM


def from_part(parts: list[int], first: int) -> list[int]:
    """In order from that one on, and round again. Work that begins at different parts is seldom done twice."""
    return sorted(parts, key=lambda part: (part - first) % PARTS)


def writes(parts: list[int], stored: StoredErasures, wanted: bytes) -> Iterator[ErasureWrite]:
    """The steps that bring the wanted erasures into those parts of the store, and make their sums true."""
    held, before = Erasures(stored.packed), stored.sums
    sums = unpack((before or b"") + NO_SUMS, SUM_BYTES)[:PARTS]
    missing = sorted(set(unpack(wanted)).difference(unpack(stored.packed)))
    for first in range(0, len(missing) or 1, MOST_A_WRITE):
        new = held.add(b"".join(missing[first : first + MOST_A_WRITE]))
        for part in parts:
            sums[part] = sum_of(held.packed([part]))
        if (after := b"".join(sums)) != before or new:
            yield ErasureWrite(new, before, after)
        before = after


class Erasures:
    """Owns one copy of the set."""

    def __init__(self, packed: bytes = b"") -> None:
        self.sums = NO_SUMS
        self.fleet = ""  # its id, which is random, and shown to no phone
        self.listeners: list[Callable[[bytes], object]] = []  # each is given the new erasures, from inside `add`
        self._parts = [b""] * PARTS
        self._contained = {EMPTY_SUM}  # the sum of each part that it has had or taken in: it has all of those for good
        self.add(packed)

    def __len__(self) -> int:
        return sum(map(len, self._parts)) // ERASURE_BYTES

    def __bool__(self) -> bool:
        return self.sums is not NO_SUMS

    def __contains__(self, erasure: bytes) -> bool:
        return erasure[OWNER_BYTES:] in self.ids(erasure[:OWNER_BYTES])

    def ids(self, name: bytes) -> list[bytes]:
        """Of the erasures of the owner with that hash."""
        part, found, at = self._parts[name[0]], [], -1
        while (at := part.find(name, at + 1)) >= 0:
            if at % ERASURE_BYTES == 0:
                found.append(part[at + OWNER_BYTES : at + ERASURE_BYTES])
        return found

    def against(self, phone: str, user: bytes | None = None) -> list[bytes]:
        """The whole erasures that take a session of that phone and user, unless it names them."""
        return [name + each for name in owners_of(phone, user) for each in self.ids(name)] if self else []

    def named(self, phone: str, user: bytes | None = None) -> bytes:
        """What such a session names if it is made now. It is empty for owners who were never erased."""
        return b"".join(erasure[OWNER_BYTES:] for erasure in self.against(phone, user))

    def unnamed(self, phone: str, named: bytes, user: bytes | None = None) -> list[bytes]:
        ids = set(unpack(named, ID_BYTES))
        return [erasure for erasure in self.against(phone, user) if erasure[OWNER_BYTES:] not in ids]

    def dead(
        self,
        phone: str,
        named: bytes,
        origin: Origin | None = None,
        user: bytes | None = None,
        born: Birth | None = None,
    ) -> bool:
        """Whether an erasure of its owners is known that the session neither names nor outlives."""
        if not self:
            return False
        for erasure in self.unnamed(phone, named, user):
            for_user = not erasure.startswith(owner(phone))
            if reaches(erasure[OWNER_BYTES:], origin) and takes(erasure, born_on(born, for_user)):
                return True
        return False

    def mark(self, user: bytes) -> bytes:
        """Changes at each erasure of that user. Any phone may ask for it, so it does not show whether there was one."""
        return self._mark_after(user, self.ids(user))

    def erased_on(self, user: bytes, mark: bytes) -> float:
        """The latest date of that user's erasures since she had that mark. Only one who has seen it learns anything."""
        ids = sorted(self.ids(user), key=lambda each: (date_of(each) < inf, date_of(each)))
        newest = ids[-MOST_OUT_OF_ORDER:]
        any_of_those = (list(some) for count in range(len(newest) + 1) for some in combinations(newest, count))
        for since in chain(any_of_those, (ids[known:] for known in range(len(ids)))):
            if self._mark_after(user, [each for each in ids if each not in since]) == mark:
                return max(map(date_of, since), default=-inf)
        return inf

    def since_marks(self, marks: Iterable[Mark]) -> dict[bytes, float]:
        """`erased_on` for each that is outdated."""
        return {mark: self.erased_on(user, mark) for user, mark in marks if mark != self.mark(user)}

    def _mark_after(self, user: bytes, ids: list[bytes]) -> bytes:
        return hashlib.sha256(b"".join([self.fleet.encode(), user, *sorted(ids)])).digest()[:ID_BYTES]

    def add(self, packed: bytes) -> bytes:
        """Returns those that are new."""
        new: list[bytes] = []
        sums = bytearray(self.sums)
        for number, group in groupby(sorted(set(unpack(packed))), itemgetter(0)):
            theirs = list(group)
            if (their_sum := sum_of(b"".join(theirs))) not in self._contained:
                ours = set(unpack(self._parts[number]))
                new += [erasure for erasure in theirs if erasure not in ours]
                part = self._parts[number] = b"".join(sorted(ours.union(theirs)))
                sums[number * SUM_BYTES : (number + 1) * SUM_BYTES] = our_sum = sum_of(part)
                self._contained |= {their_sum, our_sum}
        if news := b"".join(new):
            self.sums = bytes(sums)
            for listener in self.listeners:
                listener(news)
        return news

    def packed(self, parts: Iterable[int] = range(PARTS)) -> bytes:
        return b"".join(self._parts[number] for number in parts)

    def lacking(self, sums: bytes) -> list[int]:
        """The parts in which a copy with those sums may have an erasure that this one lacks."""
        if sums == self.sums:
            return []
        return [
            number for number, theirs in enumerate(unpack(sums, SUM_BYTES)[:PARTS]) if theirs not in self._contained
        ]

    def differing(self, sums: bytes) -> list[int]:
        if (sums or NO_SUMS) == self.sums:
            return []
        pairs = zip(unpack(self.sums, SUM_BYTES), unpack(sums + NO_SUMS, SUM_BYTES), strict=False)
        return [number for number, (ours, theirs) in enumerate(pairs) if ours != theirs]
