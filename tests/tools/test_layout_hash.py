"""Which edits change the hash behind the layout fingerprint."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[2]


def compute_hash(source_directory, script_path):
    script_path.write_text(
        f"""cmake_minimum_required(VERSION 3.25)
            include("{ROOT_DIRECTORY}/cmake/layout_hash.cmake")
            pagepool_hash_layout("{source_directory}" hash paths)
            message(STATUS ${{hash}})"""
    )
    return subprocess.check_output(["cmake", "-P", script_path])


@pytest.mark.parametrize(
    ("name", "old_text", "new_text", "is_layout_change"),
    [
        ("layout/channel.h", "  Mailbox mailbox;", "  Mailbox mailbox;\n  bool in_padding;", True),
        (
            "layout/frame.h",
            "FrameState state;\n  std::uint16_t owner_slot_index;",
            "std::uint16_t owner_slot_index;\n  FrameState state;",
            True,
        ),
        ("layout/volume.h", "kCreate,\n  kResize", "kResize,\n  kCreate", True),
        ("layout/shared_state.cc", "config.hint_capacity", "2 * config.hint_capacity", True),
        ("base/page_key.h", "kLsnBitCount = 51", "kLsnBitCount = 50", True),
        ("layout/channel.h", "struct Mailbox {", "// A comment.\nstruct Mailbox\n{", False),
        ("layout/channel.h", "\n", "\r\n", False),
        ("layout/connection.h", "bool is_closing;", "int is_closing;", False),
    ],
)
def test_hash_covers_the_shared_declarations(tmp_path, name, old_text, new_text, is_layout_change):
    source_directory = shutil.copytree(ROOT_DIRECTORY / "src", tmp_path / "src")
    text = (source_directory / name).read_text()
    assert old_text in text
    (source_directory / name).write_text(text.replace(old_text, new_text))

    original_hash = compute_hash(ROOT_DIRECTORY / "src", tmp_path / "hash.cmake")
    edited_hash = compute_hash(source_directory, tmp_path / "hash.cmake")

    assert (edited_hash != original_hash) == is_layout_change
