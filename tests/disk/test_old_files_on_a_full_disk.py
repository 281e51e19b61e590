"""A folder from before 0.5.0 has all of its cells in the same files, so one cell's sessions keep them all."""

import pytest
from folders import fill, piece

from draftcell.disk import in_memory, layout


@pytest.mark.parametrize("other_has_text", [False, True])
def test_the_old_files_go_with_one_cells_copy_only_if_no_other_cell_has_a_session(tmp_path, other_has_text):
    folder, copy = tmp_path / "folder", tmp_path / "copy"
    folder.mkdir()
    (folder / layout.SQLITE).write_bytes(b"the sessions of both cells")
    fill(copy, [piece(1)] if other_has_text else [])
    layout.cell_folder(copy, 1).mkdir()  # as the deletion of that cell's files leaves it
    in_memory._delete_if_given_up(folder, copy)
    assert bool(layout.old_files(folder)) == other_has_text
