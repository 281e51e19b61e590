import asyncio

import pytest
from client.stub_cell import StubCell, in_loop
from simulated import target

from draftcell.client import (
    Client,
    ClientError,
    DeniedError,
    Finish,
    RefusedError,
    Request,
    UnavailableError,
    load_text,
)
from draftcell.client.phone import NoDrafter
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.protocol import phone as wire

REQUEST = Request("Next train to Harrow?", 2, 100)
REPLY = list(range(100, 120))


@in_loop
async def test_a_failover_does_not_show():
    async with StubCell(REPLY) as cell, Client(cell.urls[:1], "ada") as client:
        cell.stall_at, tokens = 6, []
        reply = client.ask(REQUEST)
        async for token in reply:
            tokens.append(token)
            if len(tokens) == 6:
                cell.crash()
        assert [message.position for message in cell.heard if isinstance(message, wire.Resume)][-1] == 6
        assert (tokens, reply.finish, client.primary) == (REPLY, Finish.LENGTH, cell.urls[1])


@in_loop
async def test_a_stream_that_breaks_for_good_raises_after_its_final_tokens():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada", patience_s=0.5) as client:
        cell.stall_at, tokens = 6, []
        with pytest.raises(UnavailableError, match=r"no token for 0\.5 s"):
            async for token in client.ask(REQUEST):
                tokens.append(token)
                if len(tokens) == 6:
                    cell.crash()
                    cell.crash()
        assert tokens == REPLY[:6]


@in_loop
async def test_drafts_can_be_watched():
    async with StubCell([1102, 31688, 21140, 31551, 12641, 7]) as cell:
        cell.stall_at, final, seen = 1, [], []
        async with Client(cell.urls, "ada", drafter=HashDrafter(RealClock(), 1, 0, 200, 1.0)) as client:
            async for update in client.ask(REQUEST).updates():
                final += update.final
                # The draft may already be longer than four when the first token arrives.
                if final == [1102] and len(update.draft) >= 4:
                    seen, cell.stall_at = update.draft, None
        assert seen[:4] == cell.reply[1:5] and seen == target(REQUEST)[1 : 1 + len(seen)]
        assert final == cell.reply


@in_loop
async def test_leaving_the_block_gives_up_the_seat_and_the_reader_gets_an_error():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        cell.stall_at = 0
        with client.ask(REQUEST) as reply:
            await reply.admission()
            with pytest.raises(RuntimeError, match="one session at a time"):
                client.ask(REQUEST)
        await cell.hears(wire.Leave)
        with pytest.raises(ClientError, match="cancelled"):
            await anext(aiter(reply))
        cell.stall_at = None
        assert [token async for token in client.ask(REQUEST)] == REPLY


@in_loop
async def test_a_reply_has_its_id_once_it_is_refused_or_admitted():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        cell.answer = lambda ticket: wire.NamingRefuse(ticket, 100, "the cell is full", b"\x01" * 12)
        reply = client.ask(REQUEST, seat_within_s=0)
        assert reply.id is None
        with pytest.raises(RefusedError) as caught:
            await reply.admission()
        assert reply.id == caught.value.id == "01" * 12
        cell.answer = None
        await (reply := client.ask(REQUEST)).admission()
        assert reply.id == reply.saved.session.hex() == "00" * 12


@in_loop
async def test_a_refusal_is_waited_out_or_raised():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        cell.answer = lambda ticket: wire.Refuse(ticket, 100, "the cell is full")
        with pytest.raises(RefusedError, match="the cell is full") as caught:
            await client.ask(REQUEST, seat_within_s=0).admission()
        assert caught.value.retry_s == 0.1
        reply = client.ask(REQUEST)
        await cell.hears(wire.Ask, times=3)
        cell.answer = None
        assert [token async for token in reply] == REPLY


@in_loop
async def test_the_models_tokenizer_is_announced_without_a_drafter_and_checked_with_one():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada", text=load_text("hash")) as client:
        await client.ask(REQUEST).admission()
        assert cell.heard[0].tokenizer == 1
        with pytest.raises(ValueError, match="tokenizer"):
            Client(cell.urls, "ada", text=load_text("hash"), drafter=NoDrafter(2))


@in_loop
async def test_drafts_are_shown_although_the_cell_orders_fewer():
    async with StubCell(REPLY) as cell, asyncio.timeout(30):
        cell.stall_at = 2
        async with Client(cell.urls, "ada", drafter=HashDrafter(RealClock(), 1, 0, 200, 1.0)) as client:
            final, draft = [], []
            async for update in client.ask(REQUEST).updates():
                final, draft = final + update.final, update.draft
                if final and len(draft) == 8:  # the cell orders four, and its tokens ended the draft made before them
                    break
            assert (final, len(draft)) == (REPLY[:2], 8)


@pytest.mark.parametrize(
    ("servers", "credential", "cell", "complaint"),
    [
        ("ws://a", "ada", 0, "servers must be a list"),
        ([], "ada", 0, "at least one URL"),
        (["a:7400"], "ada", 0, "a:7400: a server must be"),
        (["ws://a:99999"], "ada", 0, "99999: a server must be"),
        (["ws://a"], "", 0, "a credential must"),
        (["ws://a"], "ada", -1, "a cell's number must"),
    ],
)
@in_loop
async def test_arguments_that_no_server_would_take_fail_at_once(servers, credential, cell, complaint):
    with pytest.raises(ValueError, match=complaint):
        Client(servers, credential, cell=cell)


@in_loop
async def test_a_denial_is_raised_at_once():
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client, asyncio.timeout(5):
        cell.denial = "the token has expired"
        with pytest.raises(DeniedError, match=r"^the token has expired$"):
            await client.ask(REQUEST).admission()


@in_loop
async def test_a_second_loop_gets_the_text_that_the_first_held_back():
    text, tokens = load_text("hash"), [100, 1, 9, 101, 102, 1, 10, 103]
    whole = b"".join(map(text.piece, tokens)).decode()
    stop = tuple(f"{letter}\n" for letter in "aeiou")
    async with StubCell(tokens) as cell, Client(cell.urls, "ada", text=text) as client:
        reply, got = client.ask(Request("Hi", 2, 100, stop=stop)), ""
        while piece := await anext(reply.text(), ""):
            got += piece
    assert got == whole


class Breaking:
    """Its calls raise from some number on."""

    tokenizer = 0

    def __init__(self, good_calls, methods):
        self._left = good_calls
        for method in methods:
            setattr(self, method, self._call)

    def _call(self, *arguments):
        self._left -= 1
        if self._left < 0:
            raise BrokenPipeError("the drafter's worker has ended")


@pytest.mark.parametrize("methods", [("begin", "run_to"), ("guess", "abandon")], ids=["plain", "ranked"])
@pytest.mark.parametrize("good_calls", [0, 1, 4])
@in_loop
async def test_a_drafter_that_raises_costs_only_its_drafts(methods, good_calls, caplog):
    drafter = Breaking(good_calls, methods)
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada", drafter=drafter) as client, asyncio.timeout(10):
        assert [token async for token in client.ask(REQUEST)] == REPLY
    assert caplog.text.count("the drafter has failed") == 1


@in_loop
async def test_a_server_that_alone_denies_the_phone_is_passed_over():
    async with StubCell(REPLY) as wrong, StubCell(REPLY) as cell, asyncio.timeout(10):
        wrong.denial = "the token has expired"
        async with Client([wrong.urls[0], *cell.urls], "ada") as client:
            assert await client.prefixes() == {}
        async with Client([wrong.urls[0], *cell.urls], "ada") as client:
            assert [token async for token in client.ask(REQUEST)] == REPLY
        async with Client([wrong.urls[0], cell.urls[1]], "ada", patience_s=1) as client:
            cell.crash()
            cell.crash()
            with pytest.raises(DeniedError, match="expired"):
                await client.prefixes()


@pytest.mark.parametrize("field", ["stop", "prefix"])
@in_loop
async def test_a_request_with_a_list_is_answered_and_so_are_later_ones(field):
    async with StubCell(REPLY) as cell, Client(cell.urls, "ada") as client:
        for request in Request("Hi", 1, 100, **{field: ["zu"]}), REQUEST:
            assert [token async for token in client.ask(request, new=True)] == REPLY
