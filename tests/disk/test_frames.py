import random
from itertools import accumulate

from hypothesis import given
from hypothesis import strategies as st

from draftcell.disk.frames import EDGE, ESCAPE, scan, seal, seal_all

SALT = 0xFFFFFFF0
BODIES = [b"", EDGE * 3, ESCAPE + b"\x01", ESCAPE + EDGE + b"\x02", bytes(9), random.Random(1).randbytes(300), b"last"]
DATA = seal_all(BODIES, 0, SALT)
ENDS = list(accumulate(size for _, size, _ in scan(DATA, SALT)))


def bodies(data, salt=SALT):
    found = list(scan(bytes(data), salt))
    assert [0, *accumulate(size for _, size, _ in found)] == [*(place for place, _, _ in found), len(data)]
    return [body for _, _, body in found]


@given(st.lists(st.lists(st.sampled_from([EDGE, ESCAPE, b"\x00", b"\x01", b"\x02"])).map(b"".join)))
def test_any_bodies_come_back(written):
    assert bodies(seal_all(written, 0, SALT)) == written


def test_each_flipped_bit_costs_its_own_frame_and_is_reported():
    for place in range(len(DATA)):
        hit = sum(end <= place for end in ENDS)
        for bit in range(8):
            data = bytearray(DATA)
            data[place] ^= 1 << bit
            assert bodies(data) == [*BODIES[:hit], None, *BODIES[hit + 1 :]]


def test_each_cut_keeps_the_frames_before_it():
    for size in range(1, len(DATA)):
        assert bodies(DATA[:size]) == BODIES[: sum(end <= size for end in ENDS)] + [None] * (size not in ENDS)


def test_a_frame_is_sound_only_in_its_own_file_and_place():
    assert bodies(DATA, SALT - 1) == bodies(DATA[ENDS[0] :]) == [None]


def test_a_frame_inside_a_body_is_never_read_though_its_writer_knew_the_salt():
    for guessed_place in range(12):
        data = seal(b"text" + seal(b"forged", guessed_place, SALT) + b"more", 0, SALT)
        for place in range(len(data)):
            assert b"forged" not in bodies(data[:place])
            for value in range(256):
                assert b"forged" not in bodies(data[:place] + bytes([value]) + data[place + 1 :])
