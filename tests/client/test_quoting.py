"""What a phone does to find quotations, which a gateway does on the loop that all its callers share."""

from draftcell.client.quoting import SESSIONS_KEPT, Quoter
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.protocol.phone import Request, Said


class Counted(Words):
    pieces = 0

    def piece(self, token):
        self.pieces += 1
        return super().piece(token)


def test_an_ask_decodes_each_earlier_reply_once_however_many_blocks_it_has():
    quoter = Quoter(text := Counted())
    replies = [list(range(100 * number + 1, 100 * number + 51)) for number in range(SESSIONS_KEPT)]
    for number, reply in enumerate(replies):
        quoter.remember(bytes([number]), Request(f"story {number}", 0, 50), reply)
    blocks = (*(f"turn {number}" for number in range(200)), reply_text(Words(), replies[0]))
    ask = quoter.ask(1, Request("more", 0, 5, prefix=blocks), 0)
    assert [passage.session for passage in ask.passages if isinstance(passage, Said)] == [bytes([0])]
    assert text.pieces == 50 * SESSIONS_KEPT


class Failing(Counted):
    def piece(self, token):
        piece = super().piece(token)
        if token == 7:
            raise SystemError("it has no piece")
        return piece


def test_a_reply_that_cannot_be_decoded_is_tried_once_and_stops_no_later_ask():
    quoter, good = Quoter(text := Failing()), list(range(100, 150))
    quoter.remember(b"good", Request("story", 0, 50), good)
    quoter.remember(b"odd", Request("riddle", 0, 50), [7])
    for _ in range(2):
        ask = quoter.ask(1, Request("more", 0, 5, prefix=(reply_text(Words(), good),)), 0)
        assert [passage.session for passage in ask.passages if isinstance(passage, Said)] == [b"good"]
    assert text.pieces == 1 + 2 * len(good)
