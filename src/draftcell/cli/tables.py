"""Tables of plain text."""

from collections.abc import Container


def aligned(rows: list[tuple[str, ...]], figures: Container[str]) -> list[str]:
    """One line for each row, the first of which names the columns. Those named in `figures` are aligned to the right.

    Rich's own tables take over a second for a thousand rows.
    """
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    layout = "  ".join(
        f"{{:{'>' if name in figures else '<'}{width}}}" for name, width in zip(rows[0], widths, strict=True)
    )
    return [layout.format(*row).rstrip() for row in rows]
