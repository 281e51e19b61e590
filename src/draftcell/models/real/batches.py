"""The work of one batch, on the model's thread: all of its prefill and all of its checks in one pass."""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np

from draftcell.models.base import Job, Verdict
from draftcell.models.real.cache import NO_IDS, Floats, KvCache, Span
from draftcell.models.real.choice import Chooser
from draftcell.models.real.grammars import NoAnswerError
from draftcell.models.real.prompts import Prompt
from draftcell.models.real.tokenizer import RealText
from draftcell.models.text import stops_of
from draftcell.protocol.phone import Finish

if TYPE_CHECKING:
    from draftcell.models.real.model import CausalModel

# A batch waits this long for all of its grammars together, and a part of its pass, which grows with its drafts.
GRAMMARS_WAIT_S = 0.1
GRAMMARS_PART = 0.25

Choose = Callable[[int, list[int]], int | None]  # from a row and the reply up to it, as `Chooser.choose` answers


@dataclass
class _Check:
    """A draft as rows of a pass. Row 0 is the last token of the text, whose logits choose the first new one."""

    span: Span
    children: dict[tuple[int, int], int]  # from a row and a token, to the row that holds that token next
    room: int  # tokens until the reply must end


def run_batch(
    model: "CausalModel", cache: KvCache, chooser: Chooser, jobs: Sequence[tuple[Job, Prompt]]
) -> list[Verdict]:
    """What a job needs and the cache lacks is computed too, so a lost cache costs time and changes no answer.

    A check ends early, perhaps with no token, where its grammar has not answered in time or has become too costly.
    """
    spans: list[Span] = []
    checks: dict[int, _Check] = {}
    # Rows with the same prefix go side by side, where attention reads it once for all of them.
    for number in sorted(range(len(jobs)), key=lambda number: tuple(jobs[number][1].shared)):
        job, prompt = jobs[number]
        if check := _plan(model, cache, job, prompt, spans):
            checks[number] = check
            chooser.follow(job.session, job.request, job.tokens)
        elif job.tokens and (replied := job.cached + job.prefill - len(prompt.own)) > 0:
            chooser.follow(job.session, job.request, job.tokens[:replied])
    verdicts = [Verdict([], Finish.NOT_YET) for _ in jobs]
    began = time.monotonic()
    scored = model.run(cache, spans)
    until = grammars_deadline(began)
    for (number, check), logits in zip(checks.items(), scored, strict=True):
        job, _ = jobs[number]
        choose = from_logits(chooser, job, logits, until)
        verdicts[number], path = judge(model.text, chooser, job, check.children, check.room, choose)
        if verdicts[number].finish:
            cache.drop(job.session)
        else:
            cache.keep(job.session, check.span, path)
    cache.settle()
    return verdicts


def grammars_deadline(began: float) -> float:
    """Until when a batch waits for its grammars, if its pass began then and has just ended."""
    now = time.monotonic()
    return now + GRAMMARS_WAIT_S + GRAMMARS_PART * (now - began)


def from_logits(chooser: Chooser, job: Job, logits: Floats, until: float) -> Choose:
    return lambda row, reply: chooser.choose(job.session, logits[row], job.request, reply, until - time.monotonic())


def _plan(model: "CausalModel", cache: KvCache, job: Job, prompt: Prompt, spans: list[Span]) -> _Check | None:
    context, wanted = NO_IDS, job.cached + job.prefill
    for key, tokens in prompt.shared.items():
        if key == job.session:
            cache.hold(key, tokens[:wanted], context, spans)
            return None
        context = cache.hold(key, tokens, context, spans)
    text = np.concatenate((prompt.own, np.array(job.tokens, np.int32)))
    if not job.check:
        cache.hold(job.session, text[:-1][:wanted], context, spans)
        return None
    context = cache.hold(job.session, text[:-1], context, spans)
    room = min(job.request.max_tokens, model.context_tokens - prompt.length) - job.position
    children = job.usable_rows(model.vocabulary, room - 1)
    parents, drafted = zip((-1, int(text[-1])), *children, strict=True)
    spans.append(cache.branch(context, drafted, parents))
    return _Check(spans[-1], children, room)


def judge(
    text: RealText, chooser: Chooser, job: Job, children: dict[tuple[int, int], int], room: int, choose: Choose
) -> tuple[Verdict, list[int]]:
    """Follows a draft's rows while it is right. Returns the verdict, and the rows that its tokens were chosen at."""
    reply, path, finish, outgrown = list(job.tokens), [0], Finish.NOT_YET, False
    ends = () if job.request.decoding and job.request.decoding.ignore_eos else text.end_tokens
    while True:
        try:
            token = choose(path[-1], reply)
        except NoAnswerError:
            path.pop()  # as if the draft had ended before this row
            break
        if token is None:
            outgrown = True
            break
        reply.append(token)
        if token in ends:
            finish = Finish.END_TOKEN
        elif len(path) >= room:
            finish = Finish.LENGTH
        if finish or (path[-1], token) not in children:
            break
        path.append(children[path[-1], token])
    verdict = Verdict(reply[job.position :], finish)
    if job.request.stop or text.stop_strings:
        verdict = stops_of(text, job.request.stop).cut(job, verdict)
    if outgrown and not verdict.finish:
        # The grammar has outgrown its limits, so the reply is cut short, with a token that shows nothing.
        verdict = Verdict([*verdict.tokens, min(text.end_tokens, default=0)], Finish.LENGTH)
    if match := chooser.matches.get(job.session):
        verdict.spent_s = match.bill()
    if verdict.finish:
        chooser.forget(job.session)
    return verdict, path
