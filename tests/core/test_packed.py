import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from draftcell.protocol.packed import pack, read_phone
from draftcell.protocol.phone import Draft


@given(st.integers(0, 8191), st.lists(st.integers(0, 65535), min_size=1, max_size=64), st.booleans(), st.booleans())
def test_a_packed_draft_reads_as_it_was_written(position, tokens, follows, shaped):
    shape = bytes([1, 200] * len(tokens) * shaped)
    data = pack(position, tokens, follows, shape)
    assert len(data) == 2 + 2 * len(tokens) + len(shape)
    assert read_phone(data) == Draft(position, tokens, follows, None, 0, 0, b"", shape)


@pytest.mark.parametrize(("position", "token"), [(8192, 1), (0, 65536)])
def test_large_numbers_are_not_packed(position, token):
    assert pack(position, [5, token], False, b"") is None


@pytest.mark.parametrize("data", ["", "00", "0000", "000005", "20000005", "200000050010", "0000" + "0005" * 65])
def test_what_does_not_fit_is_not_a_message(data):
    with pytest.raises(msgspec.DecodeError):
        read_phone(bytes.fromhex(data))
