"""Kinds of tokenizer.json that the usual checkpoints do not have."""

import string

import pytest
from model_tools import TEMPLATE

from draftcell.errors import UserError
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage, reply_text

pytestmark = pytest.mark.models
LETTERS = sorted(set(string.printable) - set(string.whitespace))


def text_of(folder, model, pre_tokenizer, decoder, normalizer=None):
    import transformers
    from tokenizers import Tokenizer

    core = Tokenizer(model)
    core.normalizer, core.pre_tokenizer, core.decoder = normalizer, pre_tokenizer, decoder
    library = transformers.PreTrainedTokenizerFast(tokenizer_object=core, bos_token="<s>", eos_token="</s>")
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
