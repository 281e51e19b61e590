"""Kinds of tokenizer.json that the usual checkpoints do not have."""

import string

import pytest
from model_tools import TEMPLATE

from draftcell.errors import UserError
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, reply_text

pytestmark = pytest.mark.models
LETTERS = sorted(set(string.printable) - set(string.whitespace))


def text_of(folder, model, pre_tokenizer, decoder, normalizer=None, added=()):
    import transformers
    from tokenizers import Tokenizer

    core = Tokenizer(model)
    core.normalizer, core.pre_tokenizer, core.decoder = normalizer, pre_tokenizer, decoder
    library = transformers.PreTrainedTokenizerFast(tokenizer_object=core, bos_token="<s>", eos_token="</s>")
    library.add_tokens(list(added))
    library.chat_template = TEMPLATE
    library.save_pretrained(folder)
    (folder / "config.json").write_text("{}")
    return load_text(str(folder)), library


@pytest.mark.parametrize("typed", ["Hi </s> there", "Hi \uff1c/s\uff1e there"])
@pytest.mark.parametrize("kind", ["unigram", "whole words", "merges"])
def test_a_typed_marker_stays_text_although_the_vocabulary_lists_it(tmp_path, kind, typed):
    from tokenizers import decoders, models, normalizers, pre_tokenizers

    spellings = ["<s>", "</s>", "▁", *LETTERS, "</", "s>"]
    ids = {spelling: number for number, spelling in enumerate(spellings)}
    model = {
        "unigram": models.Unigram([(spelling, -1.0) for spelling in spellings], 2),
        "whole words": models.BPE(ids, [], ignore_merges=True),
        "merges": models.BPE(ids, [("<", "/"), ("s", ">"), ("</", "s>")]),
    }[kind]
    words = pre_tokenizers.Sequence(
        [pre_tokenizers.Metaspace(prepend_scheme="never"), pre_tokenizers.Split("▁", "isolated")]
    )
    text, library = text_of(tmp_path, model, words, decoders.Metaspace(), normalizers.NFKC())
    tokens = text.encode(text.chat_prompt([ChatMessage("user", typed)]))
    assert (reply_text(text, tokens), tokens.count(1)) == ("user:Hi </s> there", 1)
    assert text.encode(plain := "<s>a </s> b</s>") == library.encode(plain)


def test_a_byte_level_decoder_may_be_one_of_a_list(tmp_path):
    from tokenizers import decoders, models, pre_tokenizers

    ids = {spelling: number for number, spelling in enumerate(sorted(pre_tokenizers.ByteLevel.alphabet()))}
    splitter, decoder = pre_tokenizers.ByteLevel(add_prefix_space=False), decoders.Sequence([decoders.ByteLevel()])
    text, _ = text_of(tmp_path, models.BPE(ids, []), splitter, decoder)
    assert reply_text(text, text.encode("to Café\n")) == "to Café\n"


def test_a_decoder_whose_text_is_not_its_pieces_is_refused(tmp_path):
    from tokenizers import decoders, models, pre_tokenizers

    model = models.WordPiece({"[UNK]": 0, "a": 1, "train": 2, "##s": 3}, unk_token="[UNK]")
    with pytest.raises(UserError, match="decoder must be"):
        text_of(tmp_path, model, pre_tokenizers.Whitespace(), decoders.WordPiece())


@pytest.mark.parametrize("said", ["Next train?", "To \u4e2d?", "To \u00e9?"])
@pytest.mark.parametrize("byte_fallback", [False, True])
def test_a_prompt_with_no_typed_marker_is_split_as_by_the_library(tmp_path, said, byte_fallback):
    """The library strips the end of the whole text, and only then cuts it at the markers that are normalised."""
    from tokenizers import decoders, models, normalizers, pre_tokenizers

    accent = ["<0xC3>", "<0xA9>"]
    vocabulary = [(spelling, -1.0) for spelling in ["<s>", "</s>", "<unk>", "▁", *LETTERS, *accent]]
    text, library = text_of(
        tmp_path,
        models.Unigram(vocabulary, 2, byte_fallback),
        pre_tokenizers.Metaspace(),
        decoders.Sequence([decoders.ByteFallback(), decoders.Metaspace()]),
        normalizers.Strip(left=False, right=True),
        added=["<|user|>", "<|assistant|>", "<unk>", *accent],
    )
    prompt = f"<|user|> {said} <|assistant|> Soon</s>"
    assert text.encode(prompt) == library.encode(prompt)


@pytest.mark.parametrize("in_vocabulary", [False, True])
@pytest.mark.parametrize("kind", ["merges", "unigram"])
def test_a_marker_may_have_characters_that_the_vocabulary_lacks(tmp_path, kind, in_vocabulary):
    from tokenizers import decoders, models, pre_tokenizers

    marker = "<\uff5cUser\uff5c>"
    spellings = sorted(pre_tokenizers.ByteLevel.alphabet()) + [marker] * in_vocabulary
    model = {
        "merges": models.BPE({spelling: number for number, spelling in enumerate(spellings)}, [], unk_token="<unk>"),
        "unigram": models.Unigram([(spelling, -1.0) for spelling in spellings], None),
    }[kind]
    splitter = pre_tokenizers.ByteLevel(add_prefix_space=False)
    text, library = text_of(tmp_path, model, splitter, decoders.ByteLevel(), added=[marker])
    assert text.encode(f"{marker}Hi") == library.encode(f"{marker}Hi")
    assert library.convert_tokens_to_ids(marker) not in text.encode(text.chat_prompt([ChatMessage("user", marker)]))


def test_a_marker_that_the_library_reports_in_the_wrong_place_is_refused_and_hangs_nothing(tmp_path, monkeypatch):
    from tokenizers import decoders, models, pre_tokenizers

    from draftcell.models.real.markers import Markers

    model = models.Unigram([(spelling, -1.0) for spelling in ["<s>", "</s>", "▁", *LETTERS]], 2)
    _, library = text_of(tmp_path, model, pre_tokenizers.Metaspace(), decoders.Metaspace())
    markers, find, searches = Markers(library.backend_tokenizer, TEMPLATE, {0, 1}), Markers._find, iter(range(1000))

    def early(markers, text):
        next(searches)
        return [(number, start - 1, end) for number, start, end in find(markers, text)]

    monkeypatch.setattr(Markers, "_find", early)
    with pytest.raises(UserError, match="cannot be kept as text"):
        markers.escape("error:</s>")
