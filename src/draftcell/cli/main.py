"""The `draftcell` command. Each subcommand is imported only when it runs, so a server restarts quickly."""

import sys
from importlib.metadata import version

from cyclopts import App, CycloptsError

from draftcell.errors import UserError

COMMANDS = [
    "serve",
    "check",
    "shaper",
    "phones",
]

app = App(
    name="draftcell",
    help="Let hundreds of weak phones share one strong verifier.",
    version=lambda: version("draftcell"),
)
for name in COMMANDS:
    app.command(f"draftcell.cli.{name}:{name}", name=name)


def main() -> None:
    try:
        app(exit_on_error=False)
    except CycloptsError:
        sys.exit(2)
    except UserError as error:
        print(f"draftcell: {error}", file=sys.stderr)
        sys.exit(2)
