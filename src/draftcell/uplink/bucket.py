"""The count of a phone's uploads against its share. The phone and the server each keep one, by the same rules."""

PACKET_BYTES = 1400
PACED_S = 0.5  # a phone sends an ask or a draft only while it owes less than this much of its share
UNORDERED_S = 1.0  # beyond this, the server asks it for no drafts
HELD_S = 2.0  # beyond this, the server stops reading its link


class Bucket:
    """Owns the bytes that a phone has sent and its share has not yet paid for. Unused time is not saved up."""

    __slots__ = ("_counted_at", "_owed_bytes", "bytes_s", "overhead_bytes")

    def __init__(self, bytes_s: int, overhead_bytes: int) -> None:
        self.bytes_s = bytes_s
        self.overhead_bytes = overhead_bytes  # for each packet
        self._owed_bytes = self._counted_at = 0.0

    def owed_s(self, now: float) -> float:
        owed_s = self._owed_bytes / self.bytes_s - (now - self._counted_at)
        return owed_s if owed_s > 0 else 0.0

    def charge(self, size_bytes: int, now: float) -> None:
        """For one message, with its WebSocket frame and its packets."""
        size_bytes += 6 if size_bytes < 126 else 8 if size_bytes < 65_536 else 14
        cost_bytes = size_bytes + self.overhead_bytes * -(-size_bytes // PACKET_BYTES)
        self._owed_bytes, self._counted_at = self.owed_s(now) * self.bytes_s + cost_bytes, now

    def change(self, bytes_s: int, now: float) -> None:
        self._owed_bytes, self._counted_at, self.bytes_s = self.owed_s(now) * self.bytes_s, now, bytes_s

    def forgive(self) -> None:
        self._owed_bytes = 0.0
