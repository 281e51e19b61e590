"""report.html: one file that loads nothing. Each plot is also left beside it as a PNG."""

from base64 import b64encode
from collections.abc import Mapping
from html import escape
from pathlib import Path

from draftcell.lab.study.answers import Question, ResultTable
from draftcell.lab.study.cells import Effort
from draftcell.lab.study.sweep import Results

DOTS_PER_INCH = 100
STYLE = """
body { font: 16px/1.5 system-ui, sans-serif; color: #222; background: #fff; max-width: 1100px; margin: 2em auto;
       padding: 0 1em }
h2 { margin-top: 2em } img { max-width: 100% } .table { overflow-x: auto }
table { border-collapse: collapse; margin: 1em 0; font-size: 14px; font-variant-numeric: tabular-nums }
caption { text-align: left; font-weight: 600 }
th, td { padding: .2em .7em; text-align: right; border-bottom: 1px solid #ddd; white-space: nowrap }
th:first-child, td:first-child { text-align: left }
"""
KEY = (
    "Goodput is in tokens a second. A star or a hollow dot means that in some run a promise was broken, such as a "
    "wait of over 2 s, or a phone was refused. Fifo is at its best length of 1 or more, which is in brackets; at "
    "length 0 it is verifier-only. An x gives a tree's tokens, and +fill that empty slots were filled. "
    "The ceiling is the most that any schedule could give, from the true parameters."
)
SOURCES = (
    "The simulator runs the real server, policies and phones in virtual time, and charges nothing for CPU time. Of "
    "Multi-SPIN (arXiv 2606.04581), only the abstract and second-hand notes on its equations were available."
)


def write_page(questions: Mapping[str, Question], results: Results, effort: Effort, code: str, out: Path) -> Path:
    links = "".join(f'<li><a href="#{name}">{escape(each.title)}</a></li>' for name, each in questions.items())
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">',
        f"<title>The draftcell study</title><style>{STYLE}</style><h1>The draftcell study</h1>",
        *(f"<p>{escape(text)}</p>" for text in (_method(effort, code), KEY, SOURCES)),
        f"<ol>{links}</ol>",
    ]
    for name, question in questions.items():
        picture, title = out / f"{name}.png", escape(question.title)
        question.plot(results).savefig(picture, dpi=DOTS_PER_INCH)
        parts += [
            f'<h2 id="{name}">{title}</h2><p>{escape(question.method)}</p>',
            f"<p><code>draftcell study {name}{' --quick' * (effort.shrink > 1)}</code></p>",
            f'<img alt="{title}" src="data:image/png;base64,{b64encode(picture.read_bytes()).decode()}">',
            *map(_table, question.tables(results)),
        ]
    page = out / "report.html"
    page.write_text("\n".join(parts) + "\n", encoding="utf-8")
    return page


def _method(effort: Effort, code: str) -> str:
    runs = f"the mean of {effort.seeds} runs with different crowds" if effort.seeds > 1 else "one run"
    text = (
        f"Each figure is {runs}, of {effort.duration_s:g} simulated seconds less a warm-up of {effort.warmup_s:g}. "
        f"The code's fingerprint is {code}."
    )
    if effort.shrink > 1:
        text += (
            f" This is a quick study, which shows only rough shapes: each cell's phones, batch and uplink are "
            f"1/{effort.shrink} of what the labels say, and its goodput is smaller in step."
        )
    return text


def _table(table: ResultTable) -> str:
    def row(tag: str, texts: list[str]) -> str:
        return "<tr>" + "".join(f"<{tag}>{escape(text)}</{tag}>" for text in texts) + "</tr>"

    rows = "\n".join([row("th", table.head), *(row("td", texts) for texts in table.rows)])
    return f'<div class="table"><table><caption>{escape(table.caption)}</caption>\n{rows}</table></div>'
