"""Search the model of saved state: python -m tests.model --help."""

import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool

import cyclopts

from .search import MUTANTS, search, trace

CHUNK = 50


def main(*mutants: str, histories: int = 20_000, first: int = 0, stride: int = 1, jobs: int | None = None):
    """Exits with 1 if the rules break a promise, or if a mutant is not caught.

    Parameters
    ----------
    mutants
        Break each of these rules in turn, or `all`, and stop at its first catch.
    stride
        With `--first 2 --stride 4`, every history has an upgrade.
    """
    mutants = MUTANTS if mutants == ("all",) else mutants
    if unknown := set(mutants) - set(MUTANTS):
        sys.exit(f"no mutant is called {min(unknown)}; there are {', '.join(MUTANTS)}")
    seeds, failed = range(first, first + histories * stride, stride), False
    chunks = [seeds[at : at + CHUNK] for at in range(0, histories, CHUNK)]
    for broken in [(name,) for name in mutants] or [()]:
        found, seen, done = [], Counter(), 0
        with Pool(jobs) as pool:
            for more, states in pool.imap(partial(search, broken), chunks):
                found, seen, done = found + more, seen + states, min(done + CHUNK, histories)
                if broken and found:
                    break
        kinds = Counter(kind for kind, _ in found)
        print(*broken, dict(kinds) or "nothing found", f"in {done} histories", flush=True)
        for kind in kinds:
            failing = [seed for each, seed in found if each == kind][:4]
            print("   ", min((trace(broken, seed, kind) for seed in failing), key=len), flush=True)
        if not broken:
            print(*(f"{number:9} {state}" for state, number in sorted(seen.items())), sep="\n")
        failed |= bool(found) != bool(broken)
    sys.exit(failed)


if __name__ == "__main__":
    cyclopts.run(main)
