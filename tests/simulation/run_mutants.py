"""Plants one bug at a time in a copy of the sources and checks that the simulation finds it.

Usage: run_mutants.py [SEED_COUNT [NAME]...]
"""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]

# name: (file under src/, original text, replacement)
MUTANTS = {
    "read_without_validation": (
        "access/page_reader.cc",
        "entry->load_after_copy() == observed",
        "true",
    ),
    "install_of_an_old_version": (
        "pool/frame_holder.cc",
        "!observed.is_stored_at(lsn)",
        "observed.is_resident()",
    ),
    "eviction_ignores_pins": (
        "pool/frame_holder.cc",
        "descriptor.may_be_pinned.load()",
        "false",
    ),
    "reclaim_frees_submitted_frames": (
        "pool/frame_holder.cc",
        "is_submitted ? 0 :",
        "is_submitted && false ? 0 :",
    ),
    "log_read_ignores_the_tail": (
        "access/page_fetcher.cc",
        "(fetch.is_from_log &&",
        "(false &&",
    ),
    "log_write_without_sync": (
        "wal/log_appender.cc",
        "{.operation = operation,",
        "{.operation = operation == IoOperation::kDurableWrite ? IoOperation::kWrite : operation,",
    ),
    "log_syncs_overlap": (
        "wal/log_appender.cc",
        "attempt.start_time > time &&",
        "attempt.start_time > time && false &&",
    ),
    "log_sync_covers_later_writes": (
        "wal/log_appender.cc",
        "*other.first_sync_tag <= completion.tag",
        "true",
    ),
    "log_reuse_ignores_late_writes": (
        "wal/log_appender.cc",
        "log_file_.is_locked_by_others().value_or(true)",
        "false",
    ),
    "conflict_check_ignores_pending_writes": (
        "wal/batch_builder.cc",
        "unpublished_versions_.find(key)",
        "unpublished_versions_.end()",
    ),
    "checkpoint_syncs_only_checksums": (
        "checkpoint/volume_file_writer.cc",
        "{&volume->pages, &volume->checksums}",
        "{&volume->checksums}",
    ),
    "checkpoint_writes_a_page_twice": (
        "checkpoint/checkpoint_round.cc",
        "|| is_copied(key)",
        "",
    ),
    "early_checkpoint_outlives_its_log_position": (
        "checkpoint/checkpoint_round.cc",
        "early_checkpoints_.remove_range(first_lsn_, end_lsn_);",
        "",
    ),
    "proxy_arrival_inside_a_call": (
        "registry/barrier.cc",
        "slot.step_count.load() % 2 == 0",
        "true",
    ),
}


def build_simulation(directory):
    subprocess.run(
        ["ninja", "-C", directory / "build", "pagepool_simulation"], check=True, capture_output=True
    )


def run_mutant(directory, name, seed_count):
    """Returns whether the simulation failed with the mutant."""
    relative_path, original, replacement = MUTANTS[name]
    path = directory / "src" / relative_path
    source = path.read_text()
    assert source.count(original) == 1, f"{name}: '{original}' is not unique in {relative_path}"
    path.write_text(source.replace(original, replacement))
    build_simulation(directory)
    path.write_text(source)
    result = subprocess.run(
        [directory / "build/pagepool_simulation", "1", str(seed_count)],
        capture_output=True,
        text=True,
    )
    failed_seeds = [int(seed) for seed in re.findall(r"seed (\d+) failed", result.stderr)]
    if failed_seeds:
        print(f"{name}: found by seed {min(failed_seeds)}; {result.stderr.splitlines()[0]}")
    else:
        print(f"{name}: NOT FOUND in {seed_count} seeds")
    sys.stdout.flush()
    return bool(failed_seeds)


def main():
    seed_count = int(sys.argv[1]) if len(sys.argv) > 1 else 20000
    names = sys.argv[2:] or list(MUTANTS)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "source"
        shutil.copytree(ROOT_DIRECTORY, directory, ignore=shutil.ignore_patterns("build*", ".*"))
        subprocess.run(
            ["cmake", "-G", "Ninja", "-B", "build", "-DPAGEPOOL_BUILD_TESTS=ON"],
            cwd=directory,
            check=True,
            capture_output=True,
        )
        found_count = sum(run_mutant(directory, name, seed_count) for name in names)
    print(f"found {found_count} of {len(names)} planted bugs")
    return 0 if found_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
