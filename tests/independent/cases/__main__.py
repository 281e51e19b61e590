"""Single cases on real processes, for the rows that a crowd cannot show. See ../README.md."""

import argparse
import asyncio
import sys
from pathlib import Path

from . import access, apps, clients, handovers, histories, reports, seats, secrecy, sharing, store
from .case import Case

MODULES = access, apps, clients, handovers, histories, reports, seats, secrecy, sharing, store
CASES = {case.__name__: case for module in MODULES for case in module.CASES}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("cases", nargs="+", choices=["all", *CASES])
parser.add_argument("--port", type=int, default=24000)
parser.add_argument("--released", type=Path, help="an earlier release's checkout, with its .venv and node_modules")
options, broken = parser.parse_args(), False
for name in CASES if options.cases == ["all"] else options.cases:
    asyncio.run(CASES[name](case := Case(options.folder.absolute() / name, options.port, options.released)))
    print(f"{name}: {case.faults} faults in {case.checks} checks", flush=True)
    broken |= bool(case.faults or not case.checks)
sys.exit(broken)
