"""The `draftcell` command. Each subcommand is imported only when it runs, so a server restarts quickly."""

import sys
from importlib.metadata import version
from pathlib import Path

from cyclopts import App, CycloptsError, config

from draftcell.errors import UserError
from draftcell.tomlfile import read_toml

COMMANDS = [
    "demo",
    "up",
    "serve",
    "status",
    "drain",
    "reload",
    "recover",
    "secret",
    "token",
    "bench",
    "compare",
    "stage",
    "readback",
    "check",
    "simulate",
    "chaos",
    "scale",
    "shaper",
    "phones",
    "chat",
    "gateway",
]

FLAGS_FILE = Path("draftcell.toml")
HELP = """Let hundreds of weak phones share one strong verifier.

Start with `draftcell demo`. Each command's `--help` has examples.

Any flag can also come from the environment, as `DRAFTCELL_FLEET` for `--fleet`, or from the command's table in
`./draftcell.toml`, as `fleet = "..."` under `[status]`. A flag beats the environment, which beats the file.
"""

app = App(
    name="draftcell",
    help=HELP,
    version=lambda: version("draftcell"),
)
for name in COMMANDS:
    app.command(f"draftcell.cli.{name}:{name}", name=name)


def main() -> None:
    try:
        flags = read_toml(FLAGS_FILE, dict) if FLAGS_FILE.exists() else {}
        app.config = [config.Env("DRAFTCELL_", command=False, show=False), config.Dict(flags, source=str(FLAGS_FILE))]
        app(exit_on_error=False, print_error=False)
    except (CycloptsError, UserError) as error:
        print("draftcell:", *str(error).splitlines(), file=sys.stderr)
        sys.exit(2)
