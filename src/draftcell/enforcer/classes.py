"""The `tc` commands that give each phone's address an HTB class.

A class is sure of its share, and may borrow what the others leave idle. An address without a share can only borrow.
Those are spread over 256 classes by their last byte, so that one of them cannot crowd the others out.
"""

from collections.abc import Iterator, Mapping

from draftcell.protocol.limits import WHOLE_UPLINK

BUCKETS = 256
LAST_NODE = 0xFFF  # of a u32 bucket, whose filters are tried in the order of their numbers
FIRST_BORROWER, FIRST_CLASS = 0x100, 0x1000
LEAST_BIT_S = 8
FILTER = "parent 1: protocol ip prio 1"


class Classes:
    """Owns the record of which classes and filters a device has."""

    def __init__(self, device: str, capacity_mbit_s: float) -> None:
        self._device = device
        self._capacity_bit_s = max(round(capacity_mbit_s * 1e6), LEAST_BIT_S)
        self._shares: dict[str, int] = {}
        self._nodes: dict[str, int] = {}
        self._free = list(reversed(range(1, LAST_NODE)))

    def set_up(self) -> Iterator[str]:
        device = self._device
        yield f"qdisc add dev {device} root handle 1: htb default {FIRST_BORROWER:x}"
        yield self._class("add", "1:", 1, WHOLE_UPLINK)
        yield f"filter add dev {device} {FILTER} handle 2: u32 divisor {BUCKETS}"
        yield f"filter add dev {device} {FILTER} u32 match u32 0 0 hashkey mask 0x000000ff at 12 link 2:"
        for bucket in range(BUCKETS):
            yield self._class("add", "1:1", FIRST_BORROWER + bucket, 0)
            yield self._filter(bucket, LAST_NODE, "u32 0 0", FIRST_BORROWER + bucket)

    def change(self, shares: Mapping[str, int]) -> Iterator[str]:
        """From the last shares, by IPv4 address, to these. Cuts come first, so the sum never exceeds the capacity."""
        before, nodes = self._shares, self._nodes
        for address in before.keys() - shares.keys():
            self._free.append(node := nodes.pop(address))
            del before[address]
            yield f"filter del dev {self._device} {FILTER} handle 2:{_bucket(address):x}:{node:x} u32"
            yield f"class del dev {self._device} classid 1:{FIRST_CLASS + node:x}"
        changed = [address for address, share in shares.items() if share != before.get(address)]
        for address in sorted(changed, key=lambda address: shares[address] > before.get(address, 0)):
            if address in nodes:
                yield self._class("change", "1:1", FIRST_CLASS + nodes[address], shares[address])
            elif self._free:
                node = nodes[address] = self._free.pop()
                yield self._class("add", "1:1", FIRST_CLASS + node, shares[address])
                yield self._filter(_bucket(address), node, f"ip src {address}/32", FIRST_CLASS + node)
            else:
                continue
            before[address] = shares[address]

    def _class(self, verb: str, parent: str, number: int, share: int) -> str:
        rate = max(self._capacity_bit_s * share // WHOLE_UPLINK, LEAST_BIT_S)
        burst = "" if share else " burst 1"
        limits = f"rate {rate}bit{burst} ceil {self._capacity_bit_s}bit quantum 1514"
        return f"class {verb} dev {self._device} parent {parent} classid 1:{number:x} htb {limits}"

    def _filter(self, bucket: int, node: int, match: str, number: int) -> str:
        where = f"handle 2:{bucket:x}:{node:x} u32 ht 2:{bucket:x}:"
        return f"filter add dev {self._device} {FILTER} {where} match {match} flowid 1:{number:x}"


def _bucket(address: str) -> int:
    return int(address.rpartition(".")[2])
