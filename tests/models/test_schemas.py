"""Schemas that llguidance takes and would not keep to. Each is met, or refused by its field's name."""

import json
import subprocess
from datetime import date
from fractions import Fraction
from functools import cache
from itertools import combinations

import pytest
from tools import need

from draftcell.client import Tool, json_grammar, tool_grammar
from draftcell.errors import UserError

pytestmark = pytest.mark.models
ID = 1234567890123456789


def taken(schema, texts):
    from llguidance import LLMatcher

    matcher = LLMatcher(byte_tokenizer(), json_grammar(schema), log_level=0)
    assert not matcher.is_error(), matcher.get_error()
    copies = ((text, matcher.deep_copy()) for text in texts)
    return [text for text, copy in copies if copy.consume_tokens(list(text.encode())) and copy.is_accepting()]


@cache
def byte_tokenizer():
    from llguidance import LLTokenizer

    return LLTokenizer("byte")


def strings(schema, values):
    texts = [json.dumps(value, ensure_ascii=False) for value in values]
    return list(map(json.loads, taken({"type": "string"} | schema, texts)))


@pytest.mark.parametrize(
    "field",
    [
        {"enum": [1, ID]},
        {"const": {"ids": [-(2**53) - 1]}},
        {"const": 1000000000000000.5},
        {"minimum": 2 * 10**18},
        {"multipleOf": 2**32 + 5},
        {"pattern": "^[[:alpha:]]$"},
        {"patternProperties": {"[a&&b]": {}}},
        {"enum": ["a\x1fb", "c"]},
        {"const": {"colours": ["\x1b[0m"]}},
        {"const": "a\0"},
        {"pattern": r"^[A-Z]{2}\x1d[0-9]{2}$"},
        {"pattern": "^(a\x7f|b)$"},
        {"pattern": r"^a[\u{0}-\u{1}]$"},
        {"patternProperties": {r"^a\v$": {}}},
        {"pattern": r"^a\U0000001fb$"},
        {"pattern": r"^a\U{1f}b$"},
        {"pattern": r"^a[^\u0008-\u{10ffff}]b$"},
    ],
    ids=str,
)
def test_what_would_be_misread_is_refused_by_name_or_skipped_in_a_best_effort_tool(field):
    (keyword,) = field
    with pytest.raises(UserError, match=rf"^properties\.id\.{keyword}: "):
        json_grammar({"properties": {"id": field}})
    with pytest.raises(UserError, match=rf"^components\.id\.{keyword}: "):
        json_grammar({"$ref": "#/components/id", "components": {"id": field}})
    assert keyword not in tool_grammar([Tool("book", "", {"properties": {"id": field}})])


@pytest.mark.parametrize("pattern", [r"[\x1f\u4e00]", "[\x1f一]", r"[\x1f\u{4e00}]", r"[^\u0008-\u00ff]"])
def test_a_class_of_control_characters_and_wide_ones_is_kept(pattern):
    assert strings({"pattern": f"^a{pattern}b$"}, ["ab", "a一b", "axb"]) == ["a一b"]


def test_an_escape_beyond_unicode_is_the_callers_error():
    from llguidance import LLMatcher

    assert LLMatcher.validate_grammar(json_grammar({"type": "string", "pattern": r"^[\Uffffffff]$"}))


def test_numbers_that_a_double_holds_are_kept():
    values = [2**53, 10**18, 3.141592653589793, -0.1, True]
    assert len(taken({"enum": values}, list(map(json.dumps, values)))) == len(values)


@pytest.mark.parametrize("kind", ["integer", "number"])
@pytest.mark.parametrize("bound", [2**53, 2**53 + 1, -(2**53) - 1, 10**17 + 1, 10**18 - 2000])
@pytest.mark.parametrize(
    ("keyword", "holds"),
    [("minimum", "__ge__"), ("exclusiveMinimum", "__gt__"), ("maximum", "__le__"), ("exclusiveMaximum", "__lt__")],
)
def test_no_number_passes_a_bound_that_a_double_would_round(kind, bound, keyword, holds):
    numbers = taken({"type": kind, keyword: bound}, [str(bound + step) for step in (*range(-20, 20), -999, 999)])
    assert numbers and all(getattr(int(number), holds)(bound) for number in numbers)


@pytest.mark.parametrize("kind", ["integer", "number"])
@pytest.mark.parametrize("step", ["1.5", "0.15", "12.5", "7"])
def test_only_multiples_pass(kind, step):
    texts = [f"{count / 10**places:.{places}f}" for places in range(3) for count in range(-200, 200)]
    numbers = taken({"type": kind, "multipleOf": json.loads(step)}, texts)
    assert len(numbers) > 3 and not any(Fraction(number) % Fraction(step) for number in numbers)


def test_just_the_days_and_times_that_exist_pass():
    def exists(day):
        try:
            return date.fromisoformat(day)
        except ValueError:
            return None

    years = (0, 4, 1900, 2000, 2024, 2027, 2100)
    days = [f"{year:04}-{month:02}-{day:02}" for year in years for month in range(14) for day in (0, 1, *range(28, 33))]
    assert strings({"format": "date"}, days) == list(filter(exists, days))
    assert strings({"format": "date", "pattern": "^2...-02-29"}, days) == ["2000-02-29", "2024-02-29"]
    assert strings({"format": "time"}, ["14:55:59.5+01:00", "14:55:60Z", "24:00:00Z"]) == ["14:55:59.5+01:00"]
    moments = ["2028-02-29T21:44:00Z", "2027-02-29T21:44:00Z", "2027-12-19T21:44:60Z"]
    assert strings({"format": "date-time"}, moments) == moments[:1]


@pytest.mark.parametrize(
    ("pattern", "matching"),
    [
        (r'[^"]', "a\\\r\t\x85\u2028\ufeff"),
        (r"[^\\/]", 'a"\r\t\x85\u2028\ufeff'),
        (r"[^ -~]", "\r\t\x85\u2028\ufeff"),
        (r"[\x00-\x1f]", "\r\t"),
        (".", 'a"\\\t\x85\ufeff'),
        (r"\s", "\r\t\u2028\ufeff"),
        (r"[^\sa]", '"\\\x85'),
    ],
)
def test_a_pattern_means_what_it_does_in_javascript(pattern, matching):
    assert "".join(strings({"pattern": f"^{pattern}$"}, 'a"\\\r\t\x85\u2028\ufeff')) == matching


SETS = [*(f"\\{name}" for name in "dDwWsS"), *(f"\\{p}{{{name}}}" for p in "pP" for name in ("L", "P", "C", "Cc"))]
ESCAPES = [*SETS, r"\p{ASCII}", r"\x00", r"\u0000", r"\u{0}", r"\\", r"\n", '"']
RANGES = ["a-z", r"\x00-\x1f", r"\x01-\x21", r"\u{0}-\u{21}", r"\u0000-!", r"\t-!", "#-~", r"\-", "\0-!"]
JUDGE = """const [patterns, texts] = JSON.parse(require("fs").readFileSync(0, "utf8"));
console.log(JSON.stringify(patterns.map((pattern) => texts.filter((text) => new RegExp(pattern, "u").test(text)))));"""


def test_generated_patterns_take_what_javascript_takes():
    need("node")
    members = [*ESCAPES, *RANGES]
    pairs = list(map("".join, combinations(members, 2)))
    atoms = [*ESCAPES, ".", "\0", *(f"[{sign}{inside}]" for sign in ("", "^") for inside in members + pairs)]
    halves = [r"[\x01-\x1f]", r"[\x01-!]", r"[#-\[]"]
    patterns = [f"^(?:{atom}|é)$" for atom in atoms] + [f"^(?:{a}|{b})$" for a in atoms[:90] for b in halves]
    texts = [*'aZ0_ !-"\\/\n\r\t\b\f$é\x85\xa0\u0660\u2028\ufeff🚆']
    judged = subprocess.run(["node", "-e", JUDGE], input=json.dumps([patterns, texts]).encode(), stdout=subprocess.PIPE)
    expected = dict(zip(patterns, json.loads(judged.stdout), strict=True))
    assert [pattern for pattern in patterns if strings({"pattern": pattern}, texts) != expected[pattern]] == []


def test_two_spellings_of_one_key_pattern_are_refused():
    keyed = {"^a.$": {"type": "boolean"}, r"^a[^\n\r\u2028\u2029]$": {"type": "integer"}}
    with pytest.raises(UserError, match=r"^patternProperties: "):
        json_grammar({"patternProperties": keyed})


@pytest.mark.parametrize(
    "place", ["properties/b/default", "properties/b/%64efault", "properties/b/examples/0", "components/enum", "$defs"]
)
def test_a_reference_to_what_is_not_read_as_a_schema_is_refused(place):
    day = {"type": "string", "format": "date"}
    properties = {"a": {"$ref": f"#/{place}"}, "b": {"default": day, "examples": [day]}}
    with pytest.raises(UserError, match=r"^properties\.a\.\$ref: "):
        json_grammar({"properties": properties, "components": {"enum": day}, "$defs": day})


@pytest.mark.parametrize("name", ["default", "properties"])
def test_a_definition_may_have_a_keywords_name(name):
    schema = {"$ref": f"#/$defs/{name}", "$defs": {name: {"format": "date"}}}
    assert strings(schema, ["2027-02-28", "2027-02-29"]) == ["2027-02-28"]
