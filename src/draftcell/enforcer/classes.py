"""The `tc` commands that give each phone's address an HTB class.

A class is sure of its share, and may borrow what the others leave idle. The addresses without a share divide
the rest. They are spread over 256 classes by their last byte, so that one of them cannot crowd the others out.

Each class has two queues. TCP's acks go first, since no token can come down while they wait behind a prompt.
"""

from collections.abc import Iterator, Mapping

from draftcell.protocol.limits import WHOLE_UPLINK

BUCKETS = 256
LAST_NODE = 0xFFF  # of a u32 bucket, whose filters are tried in the order of their numbers
MOST_ADDRESSES = 2000
ROOT, JOINING = 1, 2
LEAST_BIT_S = 8
ACKS_BIT_S = 1056  # two a second, which a phone with a share may send however thin that is
FILTER = "parent 1: protocol all prio 3"
# Linux takes a frame's first VLAN tag aside, and `tc` gives that tag's kind as the protocol. Further tags stay in
# front of the IP header, in any number, so no filter can find the address or the port of such a frame.
TAGS = (0x8100, 0x88A8)
MORE_TAGS = tuple(f"match u16 {tag:#x} 0xffff at -2" for tag in TAGS)
SMALL = "match u16 0 0xff80 at 2"  # under 128 bytes, as acks are even when they report a repeat


class Classes:
    """Owns the record of which classes and filters a device has. Each class has a slot, and the buckets' come last."""

    def __init__(self, device: str, capacity_mbit_s: float) -> None:
        self._device = device
        self._capacity_bit_s = max(round(capacity_mbit_s * 1e6), LEAST_BIT_S)
        self._shares: dict[str, int] = {}
        self._rest = WHOLE_UPLINK
        self._slots: dict[str, int] = {}
        self._free = list(reversed(range(MOST_ADDRESSES)))

    def set_up(self) -> Iterator[str]:
        device, default = self._device, _numbers(MOST_ADDRESSES)[-1]
        yield f"qdisc add dev {device} root handle 1: htb default {default:x}"
        yield self._class("add", 0, ROOT, WHOLE_UPLINK)
        yield self._class("add", ROOT, JOINING, self._rest)
        yield f"filter add dev {device} {FILTER} handle 2: u32 divisor {BUCKETS}"
        yield f"filter add dev {device} {FILTER} u32 match u32 0 0 hashkey mask 0x000000ff at 12 link 2:"
        for bucket in range(BUCKETS):
            yield from self._add(JOINING, MOST_ADDRESSES + bucket, 0, bucket, "0.0.0.0/0")
        for prio, tag in enumerate(TAGS, 1):
            for match in MORE_TAGS:
                where = f"parent 1: protocol {tag:#x} prio {prio}"
                yield f"filter add dev {device} {where} u32 {match} flowid 1:{default:x}"

    def change(self, shares: Mapping[str, int]) -> Iterator[str]:
        """From the last shares, by IPv4 address, to these. Cuts come first, so the sum never exceeds the capacity."""
        rest_before, self._rest = self._rest, WHOLE_UPLINK - sum(shares.values())
        if self._rest < rest_before:
            yield self._class("change", ROOT, JOINING, self._rest)
        yield from self._change_addresses(shares)
        if self._rest > rest_before:
            yield self._class("change", ROOT, JOINING, self._rest)

    def _change_addresses(self, shares: Mapping[str, int]) -> Iterator[str]:
        before, slots = self._shares, self._slots
        for address in before.keys() - shares.keys():
            self._free.append(slot := slots.pop(address))
            del before[address]
            for node in _nodes(slot):
                yield f"filter del dev {self._device} {FILTER} handle 2:{_bucket(address):x}:{node:x} u32"
            for number in reversed(_numbers(slot)):
                yield f"class del dev {self._device} classid 1:{number:x}"
        changed = [address for address, share in shares.items() if share != before.get(address)]
        for address in sorted(changed, key=lambda address: shares[address] > before.get(address, 0)):
            if address in slots:
                yield self._class("change", ROOT, _numbers(slots[address])[0], shares[address])
            elif self._free:
                slots[address] = self._free.pop()
                yield from self._add(ROOT, slots[address], shares[address], _bucket(address), f"{address}/32")
            else:
                continue
            before[address] = shares[address]

    def _add(self, parent: int, slot: int, share: int, bucket: int, source: str) -> Iterator[str]:
        number, *queues = _numbers(slot)
        yield self._class("add", parent, number, share)
        for queue, node, match in zip(queues, _nodes(slot), (SMALL, ""), strict=True):
            least_bit_s = ACKS_BIT_S if match and share else LEAST_BIT_S
            yield f"{self._class('add', number, queue, 0, least_bit_s)} prio {int(not match)}"
            where = f"handle 2:{bucket:x}:{node:x} u32 ht 2:{bucket:x}:"
            yield f"filter add dev {self._device} {FILTER} {where} match ip src {source} {match} flowid 1:{queue:x}"

    def _class(self, verb: str, parent: int, number: int, share: int, least_bit_s: int = LEAST_BIT_S) -> str:
        rate = max(self._capacity_bit_s * share // WHOLE_UPLINK, least_bit_s)
        burst = "" if share else " burst 1"
        limits = f"rate {rate}bit{burst} ceil {self._capacity_bit_s}bit quantum 1514"
        return f"class {verb} dev {self._device} parent 1:{parent:x} classid 1:{number:x} htb {limits}"


def _numbers(slot: int) -> range:
    """Of a slot's class, its queue for acks, and its queue for the rest."""
    return range(JOINING + 1 + 3 * slot, JOINING + 4 + 3 * slot)


def _nodes(slot: int) -> tuple[int, int]:
    last = 2 * slot + 2 if slot < MOST_ADDRESSES else LAST_NODE
    return last - 1, last


def _bucket(address: str) -> int:
    return int(address.rpartition(".")[2])
