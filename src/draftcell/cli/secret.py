"""`draftcell secret`"""

import os
import secrets
from pathlib import Path

from draftcell.errors import UserError
from draftcell.net.credentials import LEAST_SECRET_BYTES


def secret(file: Path, /) -> None:
    """Make a fleet's secret, which signs every token. Name the file as `secret_file` in the fleet file.

    Example: `draftcell secret /etc/draftcell/secret`

    Parameters
    ----------
    file
        A new file, which only you will be able to read.
    """
    try:
        with os.fdopen(os.open(file, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as out:
            out.write(secrets.token_urlsafe(LEAST_SECRET_BYTES) + "\n")
    except FileExistsError:
        raise UserError(f"{file}: already exists, so give a new secret another name") from None
    except OSError as error:
        raise UserError(f"{file}: cannot write the secret: {error.strerror}") from None
    print(f"Wrote {file}. Every server needs a copy, and no phone may have one.")
