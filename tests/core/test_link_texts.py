import pytest

from draftcell.cell import link_texts
from draftcell.cell.link_texts import LinkTexts
from draftcell.protocol import peer
from draftcell.protocol.phone import Finish, Request

SYSTEM = "s" * 5000


def piece(request):
    return peer.Piece(bytes(12), 0, 0, b"", Finish.NOT_YET, peer.Head("ada", request))


def test_a_block_crosses_a_link_once_until_both_ends_forget_it(monkeypatch):
    monkeypatch.setattr(link_texts, "KEPT_CHARS", 20_000)
    sender, receiver, sizes = LinkTexts(), LinkTexts(), []
    for turn in [*range(20), 0]:
        message = peer.Filled(0, 1, 1, [piece(Request(f"{turn:1000}", 1, 5, prefix=(SYSTEM, "+7", "12")))])
        data = sender.encode(message)
        assert receiver.decode(data) == message
        sizes.append(len(data))
    assert sizes[0] > 6000 and all(1000 < size < 1200 for size in sizes[1:])


def test_a_move_sends_no_block_twice():
    sender, message = LinkTexts(), peer.Fetched(0, bytes(12), "ada", piece(Request("?", 1, 5, prefix=(SYSTEM,))))
    _, second = (sender.encode(message) for _ in range(2))
    assert len(second) < 200
    with pytest.raises(ValueError, match="never sent"):
        LinkTexts().decode(second)


def test_short_prompts_do_not_push_a_shared_prefix_out(monkeypatch):
    monkeypatch.setattr(link_texts, "KEPT_CHARS", 20_000)
    sender, receiver = LinkTexts(), LinkTexts()
    shared = Request("=+1", 1, 5, prefix=(SYSTEM,))
    for request in [shared, *(Request(f"{number:300}", 1, 5) for number in range(100)), shared]:
        data = sender.encode(message := peer.Filled(0, 1, 1, [piece(request)]))
        assert receiver.decode(data) == message
    assert len(data) < 200
