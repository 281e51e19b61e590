from draftcell.records.lineage import FILE_NAME, Lineage, Stamp, read_stamp, write_stamp


def test_no_flipped_bit_makes_a_stamp_read_as_another(tmp_path):
    stamp = Stamp(Lineage(fleet="cc188b55", model="hash, seed 1", cluster="etcd 7", generation=2), "draftcell/")
    write_stamp(tmp_path, stamp)
    assert read_stamp(tmp_path) == stamp
    good = (tmp_path / FILE_NAME).read_bytes()
    for at in range(len(good)):
        (tmp_path / FILE_NAME).write_bytes(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
        assert read_stamp(tmp_path) in (None, stamp)
