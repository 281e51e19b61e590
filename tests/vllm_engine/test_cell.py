"""Three servers on the real vLLM, whose primary is killed while phones and the server draft."""

import asyncio

import pytest
from model_tools import SMOL
from real_fleet import until
from vllm_tools import START_S, corpus_of, own_replies, through_a_failover, vllm_fleet, vllm_settings

from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Request

pytestmark = [pytest.mark.models, pytest.mark.vllm]
QUESTIONS = ["Tell me a story about a late train.", "Explain in detail how a railway signal works."]
TOKENS = 120


def test_replies_are_vllms_own_through_a_failover_under_drafts(tmp_path):
    expected = own_replies(SMOL, QUESTIONS, TOKENS)
    assert min(map(len, expected)) == TOKENS
    text = load_text(f"vllm:{SMOL}")
    requests = [Request(text.chat_prompt([ChatMessage("user", question)]), 1, TOKENS) for question in QUESTIONS]
    corpus = corpus_of(expected, tmp_path)
    with vllm_fleet(tmp_path, model=vllm_settings(SMOL), corpus=corpus) as fleet:
        until(lambda: all("guessing from" in fleet.log(name) for name in fleet.servers), START_S)
        shown, accepted = asyncio.run(through_a_failover(fleet, text, requests, expected))
    assert shown == expected and accepted > 0
