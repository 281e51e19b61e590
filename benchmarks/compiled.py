"""Compile the turn with mypyc, in a copy of 653266a6: python benchmarks/compiled.py COPY/src

Only for measuring. Its edits lose a weak table and a limit of the rivals' batches, and its casts leak.
"""

import os
import re
import subprocess
import sys
import sysconfig
from pathlib import Path

from mypyc.build import mypycify

HOT = """
engine/loop engine/scheduler engine/outbox engine/acks engine/meter engine/planner engine/runner engine/lookahead
engine/deadlines engine/seating/seat engine/seating/seats engine/seating/account engine/seating/connections
engine/seating/session_manager engine/prefill/cache engine/prefill/text engine/lending/placement control/base
control/flow/policy control/flow/bidder control/flow/auction control/flow/market control/flow/plans
control/flow/grants control/estimates/phones control/estimates/uploads sessions/drafts sessions/session
sessions/table sessions/running_hash protocol/packed protocol/padding cell/cell cell/service cell/handover/reach
models/standin/hashed models/standin/cache server/front/port disk/frames control/rivals/cohorts control/rivals/fifo
control/rivals/rounds control/rivals/windows verifier/shared control/estimates/cost models/elsewhere
"""


def edit(name, pattern, replacement):
    Path(name).write_text(re.sub(pattern, replacement, Path(name).read_text(), flags=re.M))


def native(found):
    fields = [re.sub(r"\s+#.*", "", line).strip() for line in found[2].splitlines()]
    body = "".join(f"        self.{name} = {name}\n" for name in (field.split(":")[0] for field in fields))
    return f"class {found[1]}:\n    def __init__(self, {', '.join(fields)}) -> None:\n{body}"


os.chdir(sys.argv[1])
files = [f"draftcell/{name}.py" for name in HOT.split()]
for name in files:
    edit(name, r'class (Outcome|Room|Plan|Session)\(Struct.*\):\n(?:    """.*\n\n)?((?:    \w+: .*\n)+)', native)
for name in map(str, Path("draftcell").rglob("*.py")):
    if name in files or re.search("limits|timing|trees|crowd|wire|bucket|cost|protocol/phone", name):
        edit(name, r"^([A-Z][A-Z_0-9]+) = (?!TypeVar|\(|\w+ = )", r"\1: Final = ")
        edit(name, r'(?s)\A(""".*?"""\n)', r"\1from typing import Final\n")
edit("draftcell/control/base.py", r"replace\(room, slots=room.slots - len\(seats\)\)", "room")
edit("draftcell/sessions/table.py", r"WeakValueDictionary(\[.*\]) = WeakValueDictionary\(\)", r"dict\1 = {}")
edit("draftcell/models/standin/hashed.py", " = cache_sequences", " = NO_LIMIT\n    cache_sequences")
edit("draftcell/control/rivals/rounds.py", ", waits_for_groups = False,", " = False\n    waits_for_groups =")

flags = ["--config-file=../pyproject.toml", "--no-warn-unused-ignores", "--no-warn-return-any", "--no-strict-equality"]
for module in mypycify([*flags, *files], multi_file=True, group_name="core"):
    for name in module.sources:  # NumPy's scalars stop the server where a bool or an int is declared
        edit(name, r'CPy_TypeError\("bool", (\w+)\); (\S+) = 2;', r"\2 = PyObject_IsTrue(\1);")
        edit(name, r'CPy_TypeError\("int", (\w+)\); (\S+) = CPY_INT_TAG;', r"\2 = CPyTagged_FromObject(PyNumber_Long(\1));")
    includes = [f"-I{folder}" for folder in (sysconfig.get_path("include"), *module.include_dirs)]
    library = module.name.replace(".", "/") + sysconfig.get_config_var("EXT_SUFFIX")
    options = "-O2", "-fPIC", "-DNDEBUG", "-fno-semantic-interposition", "-shared", "-Wl,-Bsymbolic"
    subprocess.run(["gcc", *options, *includes, *module.sources, "-o", library], check=True)
