"""`draftcell token`"""

from pathlib import Path
from typing import Literal

from draftcell.editions import edition
from draftcell.errors import UserError
from draftcell.net.credentials import DAY_S, MOST_DAYS, USUAL_DAYS, Credentials
from draftcell.protocol.limits import MAX_NAME_CHARS


def token(
    kind: Literal["phone", "staff", "admin", "metrics", "notices"],
    /,
    *names: str,
    fleet: Path,
    days: float = USUAL_DAYS,
) -> None:
    """Print a signed token for each name, one a line.

    Examples: `draftcell token phone rider-17 rider-18 --fleet fleet.toml`, or
    `draftcell token metrics prometheus --days 365 --fleet fleet.toml > metrics.token`

    Parameters
    ----------
    kind
        A phone token holds one seat, and a staff token is one that goes first. A metrics token reads status, metrics
        and the live page. A notices token only publishes and reads notices. An admin token does all that those two do,
        and drains, reloads, recovers and reads sessions.
    names
        Whose token it is. Phone tokens with one name share a seat and its sessions.
    fleet
        The fleet file, which must have a `secret_file`.
    days
        How long the token is good for.
    """
    secret_file = edition.FleetFile(fleet).own.secret_file
    if secret_file is None:
        raise UserError(f"{fleet}: secret_file: missing, so no token is needed; `draftcell secret FILE` makes one")
    if not names or not all(0 < len(name) <= MAX_NAME_CHARS and name.isprintable() for name in names):
        raise UserError(f"give at least one name, each of 1 to {MAX_NAME_CHARS} printable characters")
    if not 0 < days <= MOST_DAYS:
        raise UserError(f"--days: must be above 0 and at most {MOST_DAYS}")
    credentials = Credentials(secret_file)
    for name in names:
        print(credentials.issue("phone" if kind == "staff" else kind, name, days * DAY_S, kind == "staff"))
