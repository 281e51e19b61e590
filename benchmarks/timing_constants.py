"""Counts the timing constants in engine, cell, control and replication, whether named or written inline.

    python benchmarks/timing_constants.py [CHECKOUT] [--list]

Durations are told by their names, which end in a unit. There are three kinds:

- `named`: a constant whose definition has a number of its own, as `3 * HEARTBEAT_S` does. A table counts once.
- `derived`: a constant that is made of other constants alone.
- `inline`: any other number, besides 0, that is added to a time, compared with one, bounds one, is given as one or is
  its default. So is a multiple of a duration constant. A multiple of a measured time is a ratio, and is left out.
"""

import argparse
import ast
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

PACKAGES = ("engine", "cell", "control", "replication")
KINDS = ("named", "derived", "inline")
TIME = re.compile(r"(^|_)(s|ms|at|now|time|since|until|deadlines?|clock|touched|seconds)$", re.IGNORECASE)
RATE = re.compile(r"(bytes|tokens|mbit|per|turns|polls)_s$", re.IGNORECASE)
BOUNDS = ("min", "max", "minimum", "maximum", "clip", "where")


def name_of(node: ast.AST) -> str:
    if isinstance(node, ast.Subscript | ast.Call):
        return name_of(node.value if isinstance(node, ast.Subscript) else node.func)
    return getattr(node, "id", "") or getattr(node, "attr", "") or getattr(node, "arg", "") or ""


def is_time(node: ast.AST) -> bool:
    if isinstance(node, ast.BinOp):
        if isinstance(node.op, ast.Div):
            return is_time(node.left) and not is_time(node.right)
        return is_time(node.left) or is_time(node.right)
    if isinstance(node, ast.Call) and name_of(node) in BOUNDS:
        return any(map(is_time, node.args))
    return bool(TIME.search(name_of(node))) and not RATE.search(name_of(node))


def numbers(node: ast.AST | None) -> list[ast.Constant]:
    """The numbers besides 0 that the expression may simply be."""
    if isinstance(node, ast.UnaryOp):
        return numbers(node.operand)
    if isinstance(node, ast.IfExp):
        return numbers(node.body) + numbers(node.orelse)
    return [node] if isinstance(node, ast.Constant) and type(node.value) in (int, float) and node.value else []


def assigned(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """Each name that the node gives a value to, with that value."""
    if isinstance(node, ast.Assign):
        for target in node.targets:
            if isinstance(target, ast.Tuple) and isinstance(node.value, ast.Tuple):
                yield from zip(target.elts, node.value.elts, strict=False)
            else:
                yield target, node.value
    elif isinstance(node, ast.AnnAssign | ast.AugAssign) and node.value:
        yield node.target, node.value
    elif isinstance(node, ast.keyword):
        yield node, node.value
    elif isinstance(node, ast.arguments):
        yield from zip(reversed(node.args), reversed(node.defaults), strict=False)
        yield from ((name, value) for name, value in zip(node.kwonlyargs, node.kw_defaults, strict=True) if value)


def inline(node: ast.AST) -> Iterator[ast.Constant]:
    peers: list[ast.expr] = []
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Add | ast.Sub):
        peers = [node.left, node.right]
    elif isinstance(node, ast.BinOp) and any(name_of(side).isupper() for side in (node.left, node.right)):
        scaled = [side for side in (node.left, node.right) if is_time(side) and name_of(side).isupper()]
        factors = numbers(node.left) + numbers(node.right) if scaled else []
        yield from (factor for factor in factors if factor.value != 1000)  # which only changes the unit
    elif isinstance(node, ast.Compare):
        peers = [node.left, *node.comparators]
    elif isinstance(node, ast.Call) and name_of(node) in BOUNDS:
        peers = node.args
    if any(map(is_time, peers)):
        yield from (number for peer in peers for number in numbers(peer))
    yield from (number for name, value in assigned(node) if is_time(name) for number in numbers(value))


def constants(path: Path) -> Iterator[tuple[str, int, str]]:
    """The kind, line and text of each."""
    source = path.read_text()
    for statement in ast.parse(source).body:
        if durations := [(name, value) for name, value in assigned(statement) if is_time(name)]:
            for name, value in durations:
                kind = "named" if any(map(numbers, ast.walk(value))) else "derived"
                yield kind, statement.lineno, f"{name_of(name)} = {ast.unparse(value)}"
        else:
            for number in dict.fromkeys(number for node in ast.walk(statement) for number in inline(node)):
                yield "inline", number.lineno, f"{number.value} in {source.splitlines()[number.lineno - 1].strip()}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("checkout", nargs="?", type=Path, default=Path(__file__).parents[1])
    parser.add_argument("--list", action="store_true", help="print each constant")
    options, counts = parser.parse_args(), Counter[tuple[str, str]]()
    root = options.checkout / "src/draftcell"
    if not root.is_dir():
        parser.error(f"{options.checkout} is not a checkout of draftcell")
    for package in PACKAGES:
        for path in sorted((root / package).rglob("*.py")):
            for kind, line, text in constants(path):
                counts.update([(package, kind), (package, "all"), ("all", kind), ("all", "all")])
                if options.list:
                    print(f"{kind:8}{path.relative_to(root)}:{line}  {text}")
    print(f"{'':12}" + "".join(f"{kind:>9}" for kind in (*KINDS, "all")))
    for package in (*PACKAGES, "all"):
        print(f"{package:12}" + "".join(f"{counts[package, kind]:9}" for kind in (*KINDS, "all")))


if __name__ == "__main__":
    main()
