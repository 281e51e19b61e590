"""Which parts of a heap are given huge pages."""

from draftcell.net.huge_pages import HUGE_BYTES, PAGES, well_filled

RESIDENT, SWAPPED = (1 << 63).to_bytes(8, "little"), (1 << 62).to_bytes(8, "little")


def region(first: float, end: float, rest: str = "rw-p 00000000 00:00 0") -> str:
    return f"{int(first * HUGE_BYTES):x}-{int(end * HUGE_BYTES):x} {rest}\n"


def test_only_whole_and_well_filled_pages_of_the_heap_are_chosen(tmp_path):
    resident = [PAGES] * 10
    resident[2], resident[3] = PAGES // 2, PAGES - 10
    page_map = tmp_path / "pagemap"
    page_map.write_bytes(b"".join(RESIDENT * count + SWAPPED * (PAGES - count) for count in resident))
    maps = [
        region(0.5, 4.5, "rw-p 00000000 00:00 0    [heap]"),
        region(5, 6, "rw-p 00000000 fe:00 1234    /a file"),
        region(6, 7, "rw-s 00000000 00:00 0"),
        region(7, 8),
        region(8, 200),  # a model's
    ]
    assert well_filled("".join(maps).encode(), page_map) == [number * HUGE_BYTES for number in (1, 3, 7)]
