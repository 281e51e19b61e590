"""An exported model in onnxruntime-web, beside the same model in its own library."""

import subprocess

import pytest
from js.test_same_as_python import publish
from js.test_trip_help import page  # noqa: F401
from model_tools import SMOL, need_models, save_tiny_model

from draftcell.client import ChatMessage, Request, load_text
from draftcell.lab.cluster.processes import DRAFTCELL

pytestmark = pytest.mark.models
PROMPT = "Next train to Harrow, please? " * 4
LENGTH = 50


@pytest.fixture(autouse=True)
def models():
    need_models()


def export(js, folder, **options):
    from draftcell.models.real.export import exported

    name = save_tiny_model(folder / "model", **options)
    (folder / "drafter.onnx").write_bytes(exported(name))
    publish(js, load_text(name), folder)
    return name


def library_reply(name, request):
    import torch
    from transformers import AutoModelForCausalLM

    from draftcell.models.real.choice import scores

    model, prompt, reply = AutoModelForCausalLM.from_pretrained(name), load_text(name).encode(request.prompt), []
    for position in range(LENGTH):
        logits = model(torch.tensor([prompt + reply])).logits[0, -1].detach().numpy()
        reply.append(int(scores(logits, request, position).argmax()))
    return reply


def agreement(js, request, reply, positions=range(LENGTH)):
    asked = {"text": request.prompt, "seed": request.seed, "temperature": request.temperature}
    guesses = js("guess", asked, [reply[:position] for position in positions])
    return sum(each[0][0] == reply[at] for each, at in zip(guesses, positions, strict=True)) / len(positions)


# Eight bits change some close choices.
@pytest.mark.parametrize(
    ("options", "temperature"),
    [({}, 0), ({"tie_word_embeddings": True}, 4), ({"family": "Mistral"}, 4), ({"attention_bias": True}, 0)],
)
def test_it_guesses_as_the_model_does_in_steps_in_leaps_and_going_back(js, tmp_path, options, temperature):
    request = Request(PROMPT, 2**40 + 1, LENGTH, temperature)
    reply = library_reply(export(js, tmp_path, **options), request)
    js("draftWith", {"kind": "model", "promptTokens": 1000})
    for positions in range(LENGTH), range(0, LENGTH, 3), range(LENGTH)[::-1]:
        assert agreement(js, request, reply, positions) > 0.7
    assert not temperature or agreement(js, Request(PROMPT, 2, LENGTH, temperature), reply) < 0.5


def test_it_reads_only_the_end_of_a_prompt_unless_it_has_prepared_the_start(js, tmp_path):
    request = Request(PROMPT + "ok", 1, LENGTH)
    reply = library_reply(export(js, tmp_path), request)
    js("draftWith", {"kind": "model", "promptTokens": 4})
    assert agreement(js, request, reply) < 0.3
    js("draftWith", {"kind": "model", "promptTokens": 4}, PROMPT)
    assert agreement(js, request, reply) > 0.7
    beyond_its_context, unknown_id = js("guess", {"text": "a", "seed": 1, "temperature": 0}, [[5] * 5000, [99_999]])
    assert (len(beyond_its_context), len(unknown_id)) == (0, 4)


IN_A_PAGE = """async (request) => {
  const { startDrafter } = await import("/src/drafters/published.js");
  const { ModelText } = await import("/src/chat/text.js");
  const [file, json] = ["arrayBuffer", "json"].map((as) => async (name) => (await fetch(`/published/${name}`))[as]());
  const rules = await json("text.json");
  const station = { file, json, has: () => true, tokenizer: rules.tokenizer };
  return startDrafter("model", station, new ModelText(rules)).guess(request, [300], [301]);
}"""


def test_a_worker_in_chromium_guesses_as_one_in_node_does(js, tmp_path, page):  # noqa: F811
    export(js, tmp_path)
    js("draftWith", "model")
    page.route("**/published/*", lambda route: route.fulfill(path=tmp_path / route.request.url.rpartition("/")[2]))
    request = {"text": PROMPT, "seed": 1, "temperature": 1}
    assert dict(page.evaluate(IN_A_PAGE, request)) == pytest.approx(dict(*js("guess", request, [[300, 301]])))
    assert len(page.workers) == 1


def test_a_drafter_of_another_tokenizer_is_refused(js, tmp_path):
    export(js, tmp_path, extra_word="▁other")
    publish(js, load_text(save_tiny_model(tmp_path / "cell")), tmp_path)
    with pytest.raises(RuntimeError, match="tokenizer is not the model's"):
        js("draftWith", "model")


def test_a_family_that_cannot_be_exported_is_refused_by_name(tmp_path):
    command = *DRAFTCELL, "export-drafter", save_tiny_model(tmp_path, family="Phi3"), tmp_path / "out.onnx"
    done = subprocess.run(command, capture_output=True, text=True)
    assert (done.returncode, "is a phi3" in done.stderr, (tmp_path / "out.onnx").exists()) == (2, True, False)


@pytest.mark.parametrize("model", [SMOL, "tiny"])
def test_a_drafter_sees_the_ids_that_the_cell_does(js, tmp_path, model):
    text = load_text(SMOL if model == SMOL else save_tiny_model(tmp_path / "model"))
    publish(js, text, tmp_path)
    said = "Is the 08:15 late?  🚆\n\nZug nach Köln, 东京"
    prompts = [said, "\ufdd1" + said, text.chat_prompt([ChatMessage("user", said)])]
    assert js("encode", prompts) == list(map(text.encode, prompts))
