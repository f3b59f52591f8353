"""Plants one bug at a time in a copy of the sources and checks that the map's unit tests find it.

Usage: run_map_mutants.py [NAME]...

A name in capitals is a rule of spec/store-format.md, which has the same mutant in a model.
"""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]

# name: (file under src/, original text, replacement)
MAP_MUTANTS = {
    "LEAF_CHECKSUM": ("storage/map/leaf.cc", "compute_checksum() != entry.checksum", "false"),
    "LEAF_READ_BACK": ("store/leaf_writer.cc", "PAGEPOOL_TRY(*outcome);", ""),
    "table_read_back": ("store/map_write_back.cc", "if (!*outcome) {", "if (false) {"),
    "LEAF_OUT_OF_PLACE": (
        "store/leaf_writer.cc",
        "  std::vector<StoreWrite> writes;",
        """for (const SegmentEntry& entry : context_.segments.get_entries()) {
             if (entry.state == SegmentState::kLeaves) {
               std::ignore = context_.io.get_files().write_and_verify(
                   {entry.segment}, 0, images_.front().chunks.front().bytes);
             }
           }
           std::vector<StoreWrite> writes;""",
    ),
    "COVERED_SEQUENCE": (
        "store/map_write_back.cc",
        "  Table<SegmentEntry> segments;",
        "directory_.front().covered_sequence = context_.map.get_root().sequence;"
        "Table<SegmentEntry> segments;",
    ),
    "JOURNAL_IN_LOAD": (
        "store/map_loader.cc",
        "batch.merge_leaves(context_.map)",
        "batch.merge_leaves(context_.map, 0)",
    ),
    "JOURNALED_TRUNCATION": ("storage/map/journal.cc", "leaves.apply_truncation(truncation);", ";"),
    "DIRECTORY_RECHECK": (
        "storage/map/leaf_batch.cc",
        "get_first_key()) != part_.get_part();",
        "get_first_key()) != part_.get_part() && false;",
    ),
    "TRUNCATIONS_IN_LOAD": (
        "pool/leaf_installer.cc",
        "shared_.volumes[first_key.volume_id].stored_page_count.load()",
        "UINT32_MAX",
    ),
    "COMPARE_AND_SWAP_IN_LOAD": (
        "pool/leaf_installer.cc",
        "    if (versions[index] == kUnwrittenLsn ||",
        "first.entry[index].store({}); if (versions[index] == kUnwrittenLsn ||",
    ),
    "rest_of_part_counts_as_written": (
        "store/map_write_back.cc",
        "part.get_part().reference.covered_sequence",
        "directory_.front().covered_sequence",
    ),
    "damaged_part_is_split": (
        "store/map_write_back.cc",
        "if (part.is_damaged()) {",
        "if (false) {",
    ),
    "reachable_leaves_are_freed": (
        "storage/map/table_encoder.cc",
        "entry.age <= max_unreachable_age",
        "entry.age < written_.root.sequence",
    ),
    "covered_record_changes_a_table": (
        "storage/map/stored_map.cc",
        "if (sequence > index_",
        "if (true || sequence > index_",
    ),
    "failed_disk_counts_as_damage": (
        "storage/map/store_reader.cc",
        "unreadable_bytes_ != 0",
        "false",
    ),
    "unsealed_version_is_stored": (
        "store/map_write_back.cc",
        "version.lsn < context_.map.get_root().tail_lsn",
        "true",
    ),
    "start_misses_a_record": (
        "storage/map/journal_reader.cc",
        " && records.back().sequence <= after_sequence + 1",
        " && after_sequence != 0",
    ),
    "steps_are_not_spread": ("store/write_back_plan.cc", "(step_count) >= 1", "(step_count) >= 99"),
}


def run_mutant(directory, name):
    """Returns whether a test failed with the mutant."""
    relative_path, original, replacement = MAP_MUTANTS[name]
    path = directory / "src" / relative_path
    source = path.read_text()
    path.write_text(source.replace(original, replacement))
    subprocess.run(["ninja", "--quiet", "-C", directory / "build", "store_test"], check=True)
    path.write_text(source)
    command = [directory / "build/store_test", "--gtest_filter=*Map*", "--gtest_fail_fast"]
    result = subprocess.run(command, capture_output=True, text=True)
    test_name = re.findall(r"\[ RUN      \] (\S+)", result.stdout.partition("[  FAILED  ]")[0])[-1]
    print(f"{name}: {f'found by {test_name}' if result.returncode else 'NOT FOUND'}", flush=True)
    return result.returncode != 0


def main():
    names = sys.argv[1:] or list(MAP_MUTANTS)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "source"
        shutil.copytree(ROOT_DIRECTORY, directory, ignore=shutil.ignore_patterns("build*", ".*"))
        command = ["cmake", "-G", "Ninja", "-B", "build", "-DPAGEPOOL_BUILD_TESTS=ON"]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
        found_count = sum(run_mutant(directory, name) for name in names)
    print(f"found {found_count} of {len(names)} planted bugs")
    return 0 if found_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
