"""The subcommands of `draftcell`. Each is imported only when it runs, so a server restarts quickly."""

import os
import select
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from cyclopts import App, CycloptsError, Group, Parameter, config

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.extras import optional_imports
from draftcell.tomlfile import read_toml

COMMANDS = {
    "Try it": {
        "demo": "Run a cell for half a minute, kill its primary, and check the promises.",
        "up": "Start a whole cell on this machine, and keep it running.",
        "chat": "Ask questions and watch the replies stream.",
        "gateway": "Serve the OpenAI API on this device.",
    },
    "Run a fleet": {
        "serve": "Run one server.",
        "enforce": "Hold real phones to their uplink shares, on a Linux router.",
        "status": "Show every cell's primary, standbys, phones and goodput.",
        "why": "Explain what became of a rider's requests, and why she waited.",
        "usage": "Add up the latest requests and tokens, by cell or by rider.",
        "spans": "Send the records of requests to an OpenTelemetry collector.",
        "drain": "Move a server's work to the others, or undo that.",
        "apply": "Check an edit of the fleet file, and give it to every server.",
        "settings": "Print the settings that were last applied.",
        "restart": "Restart the servers in safe groups.",
        "reload": "Make servers read their secrets, certificates and other files again.",
        "upgrade": "See a restart of the fleet on a new release through.",
        "notice": "Publish a station's notice and tools, or show them.",
        "recover": "Rebuild a lost cell record.",
        "erase": "Erase one rider's sessions from every copy.",
        "switch-model": "Change the model of one station or of all, with no outage.",
        "conform": "Check that an engine's replies are exact.",
        "samples": "Make the file of sample replies that servers guess from.",
        "ngrams": "Make the small table that phones draft from, out of sample replies.",
        "export-drafter": "Write a small model as a drafter for browsers.",
        "adopt-store": "Move the fleet to a new record store, after the old one was lost.",
        "secret": "Make the secret that signs tokens.",
        "token": "Print tokens for phones, operators and scrapers.",
    },
    "Measure on real processes": {
        "bench": "Run a scenario, and check its history against the promises.",
        "compare": "Run a scenario under several policies.",
        "stage": "Lay a scenario out for separate machines.",
        "shaper": "Run a cell's uplink shaper.",
        "phones": "Run simulated phones.",
        "readback": "Add what the servers have saved to a history.",
        "check": "Merge histories, and check them against the promises.",
        "breakdown": "Show where a run's time went, beside its limit.",
    },
    "Simulate": {
        "measure": "Check an engine's exactness, and print its costs for `plan` and scenarios.",
        "plan": "Say how many riders a station can serve, or how many verifiers a fleet needs.",
        "simulate": "Run a scenario in virtual time.",
        "chaos": "Check the promises under seeded random faults.",
        "scale": "Show how costs grow with the number of cells.",
        "study": "Sweep the policies over many cells, and write a report with plots.",
    },
}

OF_THE_LAB = {"demo", "up", *COMMANDS["Measure on real processes"], *COMMANDS["Simulate"]}
FLAGS_FILE = Path("draftcell.toml")
HELP = """Let hundreds of weak phones share one strong verifier.

Start with `draftcell demo`. Each command's `--help` has examples.

Any flag can also come from the environment, as `DRAFTCELL_FLEET` for `--fleet`, or from the command's table in
`./draftcell.toml`, as `fleet = "..."` under `[status]`. A flag beats the environment, which beats the file.
"""

app = App(name="draftcell", help=HELP, version=__version__, default_parameter=Parameter(negative=()))
for title, commands in COMMANDS.items():
    group = Group.create_ordered(title)
    for place, (name, summary) in enumerate(commands.items()):
        shown = None if name in sys.argv[1:2] else summary  # a summary would hide the command's own help
        package, module = "lab.commands" if name in OF_THE_LAB else "cli", name.replace("-", "_")
        app.command(f"draftcell.{package}.{module}:{module}", name=name, help=shown, group=group, sort_key=place)


def parse() -> Callable[[], object]:
    """Import the command that the command line names, and bind its arguments."""
    flags = read_toml(FLAGS_FILE, dict) if FLAGS_FILE.exists() else {}
    app.config = [config.Env("DRAFTCELL_", command=False, show=False), config.Dict(flags, source=str(FLAGS_FILE))]
    command, bound, _ = app.parse_args(exit_on_error=False, print_error=False)
    return partial(command, *bound.args, **bound.kwargs)


@contextmanager
def one_line_errors() -> Iterator[None]:
    """Whatever the user can put right is one line and exit code 2."""
    try:
        with optional_imports("this command"):
            try:
                yield
            finally:
                if sys.stdout:
                    sys.stdout.flush()
    except (CycloptsError, UserError, OSError) as error:
        if isinstance(error, BrokenPipeError) and _unread():
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # or Python's last flush would complain
            sys.exit(128 + signal.SIGPIPE)
        said = f"{error.filename}: {error.strerror}" if isinstance(error, OSError) and error.filename else str(error)
        print("draftcell:", *said.splitlines(), file=sys.stderr)
        sys.exit(2)


def _unread() -> bool:
    """Whatever was reading the output, such as `head`, has gone."""
    poll = select.poll()
    poll.register(sys.stdout, select.POLLERR)
    return bool(poll.poll(0))
