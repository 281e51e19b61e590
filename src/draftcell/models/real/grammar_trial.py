"""A grammar's first compile, in a process that the kernel ends once it has had its time.

llguidance's limits do not cover reading a schema or a regex, which can take seconds, and a thread cannot be stopped.
"""

import json
import re
import signal
import subprocess
import sys

from llguidance import LLMatcher, LLParserLimits

from draftcell.models.schemas import parts

# Phones write the grammars, so the memory and the time that one may take are bounded.
LIMITS = LLParserLimits(
    max_lexer_states=50_000, initial_lexer_fuel=250_000, max_grammar_size=50_000, verbose_errors=False
)
COMPILE_WITHIN_S = 0.2  # of CPU; the largest plain schema that a request can carry takes half of it
SHOWN_CHARS = 300

_LOCATED = re.compile(r"at (\d+)\(\d+\): (?:failed to compile JSON schema: )?")


def try_grammar(grammar: str) -> str:
    """Why the grammar cannot be compiled in time; empty if it can. Blocks."""
    trial = subprocess.run([sys.executable, "-P", "-m", __name__], input=grammar.encode(), capture_output=True)
    if trial.returncode == -signal.SIGPROF:
        return f"it takes over {COMPILE_WITHIN_S} s to compile"
    return "the compiler failed on it" if trial.returncode else trial.stdout.decode()


def explained(grammar: str, error: str) -> str:
    """llguidance's error as one line, with the schema's title and the field if it is about a schema."""
    cause = _cause(error)
    if (located := _LOCATED.match(error)) is None:
        return cause
    try:
        schema = json.loads(grammar.split("\n")[int(located[1]) - 1].partition("%json ")[2])
        options, title = {"x-guidance": schema["x-guidance"]}, schema.get("title")
    except (ValueError, LookupError, TypeError):
        return f"line {located[1]}: {cause}"
    errors = ((path, _error(f"start: %json {json.dumps(part | options)}")) for path, part in parts(schema))
    field = next((path for path, its in errors if _cause(its) == cause), "")
    return ": ".join(str(each) for each in (title, field, cause) if each)[:SHOWN_CHARS]


def _cause(error: str) -> str:
    """A regex's error is on a later line, under a picture of the regex."""
    first = _LOCATED.sub("", error.partition("\n")[0], count=1)
    detail = re.search(r"^error: (.*)", error, re.MULTILINE)
    return (f"{first} {detail[1]}" if detail else first)[:SHOWN_CHARS]


def _error(grammar: str) -> str:
    error: str = LLMatcher.validate_grammar(grammar, limits=LIMITS)
    return error


if __name__ == "__main__":
    given = sys.stdin.buffer.read().decode()
    signal.setitimer(signal.ITIMER_PROF, COMPILE_WITHIN_S)
    if problem := _error(given):
        signal.setitimer(signal.ITIMER_PROF, 3 * COMPILE_WITHIN_S)  # its parts together cost about what it did
        sys.stdout.buffer.write(explained(given, problem).encode(errors="replace"))
