import socket
from contextlib import ExitStack, suppress

import pytest

from draftcell.net import gate


@pytest.fixture
def crowded():
    """A gate with 40 connections waiting."""
    with ExitStack() as stack:
        listener = stack.enter_context(gate.Gate("127.0.0.1", 0))
        listener.settimeout(5)
        connections = [stack.enter_context(socket.create_connection(listener.getsockname(), 5)) for _ in range(40)]
        for connection in connections:
            connection.send(b"x")

        def turn():
            taken = []
            with suppress(BlockingIOError):
                while True:
                    taken.append(stack.enter_context(listener.accept()[0]))
            return taken

        yield connections, turn


def test_a_storm_is_accepted_a_few_at_a_turn(crowded):
    _, turn = crowded
    assert [len(turn()), len(turn())] == [gate.ACCEPTS_A_TURN] * 2


def test_the_oldest_unfinished_handshake_gives_way(crowded, monkeypatch):
    monkeypatch.setattr(gate, "MAX_STRANGERS", gate.ACCEPTS_A_TURN - 1)
    connections, turn = crowded
    turn()[1].send(b"still here")
    assert [connections[0].recv(20), connections[1].recv(20)] == [b"", b"still here"]
