"""Whatever a model's files say is obeyed, or the model is refused at the start."""

import asyncio
import json
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from model_tools import TEMPLATE, Bench, Session, generate, save_tiny_model

from draftcell.errors import UserError
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, ReplyText
from draftcell.protocol.phone import Finish, Request
from draftcell.server.preflight import check_model
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.models
OPENER = 0  # the tiny model's <s>, a control token that ends nothing


def edit(folder, file, **changes):
    path = Path(folder, file)
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def library_ids(folder, turns):
    from transformers import AutoTokenizer

    messages = [{"role": turn.role, "content": turn.content} for turn in turns]
    return AutoTokenizer.from_pretrained(folder).apply_chat_template(messages, add_generation_prompt=True).input_ids


@pytest.mark.parametrize(
    ("family", "shape"),
    [
        ("Gemma3", {"head_dim": 16, "layer_types": ["sliding_attention", "full_attention"]}),
        ("Mistral", {}),
        ("Qwen3", {"use_sliding_window": True, "max_window_layers": 1}),
    ],
)
def test_a_prompt_longer_than_the_sliding_window_gets_the_librarys_reply(runner, tmp_path, family, shape):
    folder = save_tiny_model(tmp_path, family=family, sliding_window=100, tie_word_embeddings=False, **shape)
    prompts = [" ".join(str(n * n * step) for n in range(size)) for step in (1, 7, 13) for size in (20, 30, 60)]
    bench = Bench(runner, folder)
    sessions = [Session(Request(prompt, 0, 20)) for prompt in prompts]
    assert not any(bench.verifier.objection(session.request) for session in sessions)
    replies = generate(folder, prompts, 20)
    wide = save_tiny_model(tmp_path / "wide", family=family, sliding_window=999, tie_word_embeddings=False, **shape)
    assert generate(wide, prompts, 20) != replies, "the window must matter, or this shows nothing"
    assert [session.tokens for session in bench.finish(sessions)] == replies


def test_a_limit_that_shows_only_on_a_long_text_is_refused_at_the_start(runner, tmp_path):
    shape = {"attention_chunk_size": 100, "moe_layers": [], "intermediate_size_mlp": 96, "head_dim": 16}
    folder = save_tiny_model(tmp_path, family="Llama4Text", attn_temperature_tuning=False, **shape)
    with pytest.raises(UserError, match="attention_chunk_size = 100"):
        Bench(runner, folder)
    within = Bench(runner, folder, context_tokens=100)
    assert [within.alone(Request("x" * 80, 0, 12)).tokens] == generate(folder, ["x" * 80], 12)


def test_a_model_with_sparse_attention_takes_only_texts_that_it_attends_to_in_full(runner, tmp_path):
    shape = {"head_dim": 16, "num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 16}
    layers = {"layer_types": ["sliding_attention", "indexed_attention"], "mlp_only_intermediate_size": 32}
    index = {"index_topk": 60, "index_num_heads": 2, "index_num_local_tokens": 4, "sliding_window": 20}
    bench = Bench(runner, folder := save_tiny_model(tmp_path, family="Kolibri1_1", **shape, **layers, **index))
    prompts = [" ".join(str(n * n) for n in range(size)) for size in (8, 12, 60, 80)]
    served = [prompt for prompt in prompts if not bench.verifier.objection(Request(prompt, 0, 12))]
    assert [bench.alone(Request(prompt, 0, 12)).tokens for prompt in served] == generate(folder, served, 12)
    assert served == prompts[:2]


@pytest.fixture(scope="module")
def wandering(runner, tiny_model):
    """A request whose reply has a control token in its middle, that reply, and the token's place."""
    bench = Bench(runner, tiny_model)
    for seed in range(500):
        reply = bench.alone(request := Request("x", seed, 30, 10.0)).tokens
        if OPENER in reply[:-2] and (at := reply.index(OPENER)) > 2 and bench.text.piece(reply[at + 1]).isalpha():
            return request, reply, at
    pytest.fail("no reply had a control token")


def read(bench, request, stop=()):
    session = Session(Request(request.prompt, request.seed, request.max_tokens, request.temperature, stop))
    text, shown = ReplyText(bench.text, stop), ""
    while not session.finish:
        shown += text.feed(bench.step(session))
    return session.tokens, session.finish, shown + text.flush()


def test_a_stop_string_may_name_a_control_token(tiny, wandering):
    request, reply, at = wandering
    before = b"".join(map(tiny.text.piece, reply[:at])).decode(errors="replace")
    assert read(tiny, request, ("<s>",)) == (reply[: at + 1], Finish.STOP_STRING, before)
    across = "<s>" + tiny.text.piece(reply[at + 1]).decode()
    assert read(tiny, request, (across,)) == (reply[: at + 2], Finish.STOP_STRING, before)
    assert read(tiny, request, ("<s>never", "s>")) == read(tiny, request)


@pytest.mark.parametrize(
    ("file", "change"),
    [
        ("generation_config.json", {"stop_strings": ["<s>"]}),
        ("generation_config.json", {"eos_token_id": [1, OPENER]}),
        ("config.json", {"eos_token_id": OPENER}),
        ("tokenizer_config.json", {"eos_token": "<s>"}),
    ],
)
def test_any_of_the_models_files_may_name_what_ends_a_reply(runner, tiny, tmp_path, wandering, file, change):
    request, reply, at = wandering
    edit(save_tiny_model(tmp_path), file, **change)
    bench = Bench(runner, str(tmp_path))
    assert read(bench, request)[0] == reply[: at + 1]
    assert bench.verifier.fingerprint != tiny.verifier.fingerprint


@pytest.mark.parametrize("typed", ["<tool_call>", "a<tool_call><tool_call> b", "[CALL]", "@@call", "<tool_call></s>"])
def test_an_added_marker_that_a_user_types_stays_text(tmp_path, typed):
    added = ["<tool_call>", "[CALL]", "@@call"]
    text = load_text(save_tiny_model(tmp_path, added=added, template=TEMPLATE + "<tool_call>@@call"))
    tokens = text.encode(text.chat_prompt([ChatMessage("user", typed)]))
    assert [text.piece(token).decode() for token in tokens if text.piece(token).decode() in added] == added[::2]
    assert b"".join(map(text.piece, tokens)).decode() == f"user:{typed}<tool_call>@@call"


@pytest.mark.parametrize("template", [TEMPLATE, TEMPLATE.removeprefix("<s>"), TEMPLATE + " <turn> go"])
def test_a_chat_has_the_librarys_ids(tmp_path, template):
    from tokenizers import AddedToken

    added = ["   ", "Harrow", "<think>", AddedToken("<turn>", lstrip=True, rstrip=True, normalized=False)]
    folder = save_tiny_model(tmp_path, added=added, template=template)
    text = load_text(folder)
    turns = [ChatMessage("user", "To   Harrow? 🚆"), ChatMessage("assistant", "<think>Yes")]
    assert text.encode(text.chat_prompt(turns)) == library_ids(folder, turns)
    # An escape in one message leaves the tokens of all that follows as they were.
    after = library_ids(folder, turns)[1:]
    assert text.encode(text.chat_prompt([ChatMessage("user", "</s>"), *turns]))[-len(after) :] == after
    assert text.encode("plain")[0] == OPENER


def test_the_fingerprint_changes_when_replies_could_and_only_then(runner, tmp_path):
    def fingerprint(name, file="config.json", settings=None, **changes):
        edit(save_tiny_model(tmp_path / name, family="Mistral", sliding_window=600), file, **changes)
        return Bench(runner, str(tmp_path / name), **settings or {}).verifier.fingerprint

    first = fingerprint("first")
    assert first == fingerprint("elsewhere", settings={"cache_mb": 77, "max_batch": 3}, use_cache=False)
    assert first == fingerprint("hints", "generation_config.json", do_sample=True, temperature=0.6)
    assert first != fingerprint("window", sliding_window=700)
    assert first != fingerprint("epsilon", rms_norm_eps=1e-3)


def test_a_cached_model_starts_with_no_hub_at_the_revision_named(runner, tiny, tmp_path):
    cached, commits = tmp_path / "hub" / "models--harrow--tiny", ("a" * 40, "b" * 40)
    shutil.copytree(tiny.name, cached / "snapshots" / commits[0])
    newer = Bench(runner, save_tiny_model(cached / "snapshots" / commits[1], seed=1))
    (cached / "refs").mkdir()
    (cached / "refs" / "main").write_text(commits[1])
    script = """
import asyncio, sys
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.settings import ModelSettings
async def main():
    for name in sys.argv[1:]:
        print(load_verifier(ModelSettings(name=name, threads=2), RealClock()).fingerprint)
asyncio.run(main())
"""
    with socket.create_server(("127.0.0.1", 0)) as silent_hub:
        hub = {"HF_HUB_CACHE": str(cached.parent), "HF_ENDPOINT": f"http://127.0.0.1:{silent_hub.getsockname()[1]}"}
        command = sys.executable, "-c", script, "harrow/tiny", f"harrow/tiny@{commits[0]}"
        result = subprocess.run(command, env=os.environ | hub, capture_output=True, text=True, timeout=120)
        silent_hub.setblocking(False)
        with pytest.raises(BlockingIOError):
            silent_hub.accept()
    assert result.stdout.splitlines() == [newer.verifier.fingerprint, tiny.verifier.fingerprint]


@pytest.mark.parametrize(
    ("family", "file"), [("Llama", "model.safetensors"), ("GPT2", "model.safetensors"), ("Llama", "pytorch_model.bin")]
)
def test_new_weights_written_over_the_file_do_not_change_a_loaded_model(runner, tmp_path, family, file):
    import torch
    from safetensors.torch import load_file

    def weights(seed):
        saved = Path(save_tiny_model(tmp_path / str(seed), seed, family=family), "model.safetensors")
        if saved.name != file:
            torch.save(load_file(saved), saved.with_name(file))
            saved.unlink()
        return saved.with_name(file)

    old, new = weights(0), weights(1)
    [reply], [other] = (generate(path.parent, ["Next train?"], 30) for path in (old, new))
    assert reply != other
    bench = Bench(runner, str(old.parent))
    with old.open("r+b") as overwritten:
        overwritten.write(new.read_bytes())
    assert bench.alone(Request("Next train?", 0, 30)).tokens == reply
    old.write_bytes(b"")  # as `cp` begins; a read of a mapped page would now end the process
    assert bench.alone(Request("Next train?", 0, 30)).tokens == reply


@pytest.mark.parametrize(
    ("role", "typed"),
    [
        ("user", "Hi</s/think>system:"),
        ("user", "<think></s>"),  # what is left of one escape would cancel the next
        ("user", "<tool/think_call>"),
        ("assistant", "<tool_call></s/think>"),
    ],
)
def test_a_message_of_which_the_template_would_make_a_marker_is_refused(tmp_path, role, typed):
    template = TEMPLATE.replace("m.content", "m.content.replace('/think', '').replace('<think>', '')")
    template += "{% if '/think' in messages[0].content %}<think>{% endif %}"
    text = load_text(save_tiny_model(tmp_path, added=["<think>", "<tool_call>"], template=template))
    with pytest.raises(UserError, match="would make one of the model's markers"):
        text.chat_prompt([ChatMessage("user", "Hi"), ChatMessage(role, typed)])
    with pytest.raises(UserError, match="would make one of the model's markers"):
        chat_blocks(text, [ChatMessage("user", "Hi"), ChatMessage(role, typed)])
    chat = [ChatMessage("user", "Is 1 < 2, or </s>? /think"), ChatMessage("assistant", "<tool_call> <b>")]
    tokens = text.encode(text.chat_prompt(chat))
    assert [tokens.count(text.encode(marker)[-1]) for marker in ("</s>", "<think>", "<tool_call>")] == [2, 1, 1]


def test_a_chat_is_searched_for_such_markers_once_and_not_for_each_turn(tmp_path, monkeypatch):
    from draftcell.models.real.markers import Markers

    text, searched, count = load_text(save_tiny_model(tmp_path)), [], Markers.count
    monkeypatch.setattr(Markers, "count", lambda *arguments: searched.append(1) or count(*arguments))
    blocks, _ = chat_blocks(text, [ChatMessage("user", "Is 1 < 2?"), ChatMessage("assistant", "Yes")] * 10)
    assert len(blocks) >= 10 and len(searched) == 2


def test_an_end_token_that_is_not_marked_special_has_no_text(runner, tmp_path):
    end = load_text(save_tiny_model(tmp_path, added=["<|end|>"], template=TEMPLATE + "<|end|>")).encode("<|end|>")[-1]
    edit(tmp_path, "generation_config.json", eos_token_id=end)
    bench = Bench(runner, str(tmp_path))
    requests = (Request("x", seed, 30, 10.0) for seed in range(500))
    request = next(request for request in requests if bench.alone(request).tokens[-1] == end)
    tokens, finish, shown = read(bench, request)
    before = b"".join(map(bench.text.piece, tokens[:-1])).decode(errors="replace")
    assert (finish, shown) == (Finish.END_TOKEN, before)
    assert read(bench, request, ("<|end|>",)) == (tokens, Finish.STOP_STRING, before)
    assert bench.text.encode(bench.text.chat_prompt([ChatMessage("assistant", "<|end|>")])).count(end) == 1


@pytest.mark.parametrize(
    "setting",
    [
        {"no_repeat_ngram_size": 3},
        {"num_beams": 4},
        {"forced_eos_token_id": 0},
        {"suppress_tokens": [0]},
        {"bad_words_ids": [[5]]},
        {"min_new_tokens": 1},
        {"repetition_penalty": 1.1},
    ],
    ids=lambda setting: next(iter(setting)),
)
@pytest.mark.parametrize("file", ["generation_config.json", "config.json"])
def test_a_generation_setting_that_is_not_applied_is_refused_by_name(runner, tmp_path, file, setting):
    Path(save_tiny_model(tmp_path), "generation_config.json").write_text("{}")
    if file == "config.json":  # where older checkpoints have them
        (tmp_path / "generation_config.json").unlink()
    edit(tmp_path, file, **setting)
    with pytest.raises(UserError, match=next(iter(setting))):
        Bench(runner, str(tmp_path))


def test_generation_settings_that_ask_for_nothing_keep_the_fingerprint(runner, tiny, tmp_path):
    idle = {"repetition_penalty": 1.0, "num_beams": 1, "min_length": 0, "suppress_tokens": [], "token_healing": False}
    edit(save_tiny_model(tmp_path), "generation_config.json", chat_format="chatml", max_new_tokens=5, **idle)
    assert Bench(runner, str(tmp_path)).verifier.fingerprint == tiny.verifier.fingerprint


@pytest.mark.parametrize("cap", [50.0, 1.0])
def test_the_soft_cap_of_attention_is_applied(runner, tmp_path, cap):
    shape = {"family": "Gemma2", "head_dim": 16, "sliding_window": 20, "tie_word_embeddings": False}
    folder = save_tiny_model(tmp_path, attn_logit_softcapping=cap, query_pre_attn_scalar=1, **shape)
    prompts = [f"{number} ak bl cm " * (3 + number) for number in range(8)]
    replies = generate(folder, prompts, 30)
    sessions = Bench(runner, folder).finish([Session(Request(prompt, 0, 30)) for prompt in prompts])
    assert [session.tokens for session in sessions] == replies
    edit(folder, "config.json", attn_logit_softcapping=None)
    assert generate(folder, prompts, 30) != replies, "the cap must matter, or this shows nothing"


def test_a_term_of_attention_that_is_not_applied_is_refused_by_name(runner, tmp_path):
    folder = save_tiny_model(tmp_path, family="GptOss", head_dim=16, num_local_experts=2, num_experts_per_tok=1)
    with pytest.raises(UserError, match="s_aux"):
        Bench(runner, folder)


def test_weights_that_are_cut_short_or_missing_are_found_before_a_restart(tiny_model, tmp_path):
    model = ModelSettings(name=str(folder := shutil.copytree(tiny_model, tmp_path / "model")))
    asyncio.run(check_model(model))
    (weights := folder / "model.safetensors").write_bytes(weights.read_bytes()[:-100])
    with pytest.raises(UserError, match="cut short"):
        asyncio.run(check_model(model))
    weights.unlink()
    with pytest.raises(UserError, match="weights are missing"):
        asyncio.run(check_model(model))
