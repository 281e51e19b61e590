"""The script with which a server starts vLLM's process, in an environment where draftcell need not be installed.

It makes this one package importable, and none of those beside it, since the server's versions of them are not vLLM's.
The workers that vLLM spawns run its top level too.
"""

import sys
from importlib.machinery import PathFinder
from importlib.util import module_from_spec
from pathlib import Path

_spec = PathFinder.find_spec("draftcell", [str(Path(__file__).parents[3])])
assert _spec is not None and _spec.loader is not None
sys.modules["draftcell"] = _package = module_from_spec(_spec)
_spec.loader.exec_module(_package)

if __name__ == "__main__":
    from draftcell.models.plugin.child import run_child
    from draftcell.models.vllm.engine import main

    run_child(main)
