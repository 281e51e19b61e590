"""What the driver does to the phones' radio. It is shared with the phones' process."""

import random

UP, DOWN = 1, 2  # the ways in which a link can be cut


class Radio:
    def __init__(self, spawn):
        self.down = spawn.Event()
        self._cut = spawn.Array("i", 4)
        self._train = spawn.Array("i", 4)

    def train(self, source, sink, percent):
        """Some of one cell's riders move to another, all at once."""
        self._train[:] = source, sink, percent, self._train[3] + 1

    def last_train(self):
        return tuple(self._train[:])

    def cut(self, server=0, percent=0, ways=0, salt=0):
        """Silently hold back what passes between that server and some of the phones. The defaults heal."""
        self._cut[:] = server, percent, ways, salt

    def state(self):
        return tuple(self._cut[:])


def cut_of(phone, state):
    """Return (server, ways), or None if this phone is spared."""
    server, percent, ways, salt = state
    return (server, ways) if random.Random(f"{salt} {phone}").randrange(100) < percent else None
