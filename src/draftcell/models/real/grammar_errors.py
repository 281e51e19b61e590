"""llguidance's limits, and what to tell a phone whose grammar it refuses."""

import json
import re

from llguidance import LLMatcher, LLParserLimits

from draftcell.models.schemas import parts

# These count work, so they strike at the same token on every server. They do not bound time or memory.
LIMITS = LLParserLimits(
    max_lexer_states=50_000, initial_lexer_fuel=250_000, max_grammar_size=50_000, verbose_errors=False
)
SHOWN_CHARS = 300

_LOCATED = re.compile(r"at (\d+)\(\d+\): (?:failed to compile JSON schema: )?")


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
