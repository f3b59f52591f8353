"""Plants one bug at a time in a copy of src/replication/consensus and runs consensus_test.

The names are those of the planted bugs of spec/majority.pml, where it has one.

Usage: run_mutants.py [NAME]...
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORY = Path("src/replication/consensus")
SEED_COUNT = 3000

# name: (file, original text, replacement)
MUTANTS = {
    "vote_ignores_log": ("election.cc", " && local_.rank <= candidate_rank", ""),
    "witness_is_ignored": (
        "election.cc",
        "local_.rank <= candidate_rank",
        "local_.log_rank <= candidate_rank",
    ),
    "incomplete_member_stands": (
        "election.cc",
        "is_admitted() && local_.is_complete",
        "is_admitted()",
    ),
    "no_grace_period": (
        "election.cc",
        "has_elapsed(grace_start_time_, kGracePeriod)",
        "has_elapsed(grace_start_time_, kGracePeriod / 2)",
    ),
    "no_grace_period_at_start": (
        "consensus.cc",
        "grace_start_time_(now)",
        "grace_start_time_(now - kGracePeriod)",
    ),
    "no_pre_vote": ("election.cc", "if (!has_majority(voters_, grants_pre_vote)) return;", ""),
    "member_votes_twice": (
        "election.cc",
        "if (ballot_.vote != DirectoryId{} || !primary_address_.empty()) return;",
        "if (ballot_.vote == ballot_.id || !primary_address_.empty()) return;",
    ),
    "votes_before_sync": ("consensus.cc", ".ballot = local_.ballot,", ".ballot = ballot_,"),
    "confirmations_count_by_address": (
        "primary.cc",
        "confirm_lsn(progress.id, progress.confirmed_lsn);",
        "for (const Voter& voter : voters_)"
        " if (voter.address == address) confirm_lsn(voter.id, progress.confirmed_lsn);",
    ),
    "waiver_outlasts_its_term": (
        "election.cc",
        "term == released_term_ + 1",
        "term > released_term_",
    ),
    "transfer_keeps_lease": (
        "handover.cc",
        "handover_address_ = successor->first;",
        "released_term_ = ballot_.term, link_.send_message(successor->first, [&] {"
        " Heartbeat beat{make_report()}; beat.report.role = {}; beat.timestamp = {1, inputs_.now};"
        " return std::string(reinterpret_cast<char*>(&beat), sizeof(beat)); }());",
    ),
    "lease_starts_at_reply": (
        "consensus.cc",
        "std::max(peer.grant_time, peer.echoed_time)",
        "inputs_.now",
    ),
    "clock_rates_differ_too_much": ("timeouts.h", "milliseconds(800)", "milliseconds(990)"),
    "serves_before_own_commit": (
        "primary.cc",
        "local_.published_lsn >= opening->end_lsn &&",
        "true ||",
    ),
    "earlier_term_commits_by_count": ("primary.cc", "lsn >= opening->record_end_lsn", "true"),
    "commit_needs_no_majority": ("primary.cc", "get_majority_size(lsns.size())", "1"),
    "commit_needs_min_copies": (
        "primary.cc",
        "get_majority_size(lsns.size())",
        "state_.min_copy_count == 3 ? lsns.size() : get_majority_size(lsns.size())",
    ),
    "list_commit_acknowledges_writes": (
        "primary.cc",
        "find_quorum_value(lsns, copy_count)",
        "committed_lsn_",
    ),
    "start_ignores_key": (
        "consensus.cc",
        "has_learned_forced_term_(record_.is_admitted)",
        "has_learned_forced_term_(true)",
    ),
    "stale_key_admits": (
        "consensus.cc",
        "has_learned_forced_term_ |= is_key_current();",
        "has_learned_forced_term_ = true;",
    ),
    "heartbeat_lifts_bar": (
        "consensus.cc",
        "has_learned_forced_term_ && local_.rank.term >= get_known_forced_term()",
        "has_learned_forced_term_",
    ),
    "election_needs_etcd": (
        "election.cc",
        "const bool may_stand = ",
        "const bool may_stand = has_recent_key() && ",
    ),
    "change_bypasses_key": (
        "list_changes.cc",
        "make_key(proposal_.value_or(record_.record))",
        "make_key(record_.record)",
    ),
    "key_write_without_lease": ("list_changes.cc", " && has_lease()", ""),
    "takeover_ignores_key": (
        "claims.cc",
        "!(key_.get_key()->list_id == local_.record.list_id && is_list_committed())",
        "!is_list_committed()",
    ),
    "takeover_of_uncommitted_list": ("claims.cc", "list_id && is_list_committed())", "list_id)"),
    "takeover_is_not_repeatable": ("claims.cc", "if (!owns_key() && !(", "if (!("),
    "pair_compares_with_stale_key": ("claims.cc", " && addresses.size() >= 3", ""),
    "any_copy_compares_for_a_sole_voter": ("claims.cc", "!local_.has_own_last_term", "false"),
    "force_ignores_running_members": (
        "claims.cc",
        "peer.heartbeat.log_rank > local_.log_rank",
        "false",
    ),
    "force_skips_no_terms": (
        "claims.cc",
        "std::max(known_term + kMinForcedIncrement, unix_time_us)",
        "known_term + 1",
    ),
    "each_term_is_an_epoch": (
        "election.cc",
        "choose_lock_epoch(record, ballot_.id, ballot_.term)",
        "ballot_.term",
    ),
    "backup_does_not_wait": ("election.cc", " && local_.published_lsn >= read_index_->lsn", ""),
    "backup_asks_primary_without_lease": (
        "election.cc",
        "report.is_serving && !read_index_",
        "!read_index_",
    ),
}


def build_test(directory):
    command = ["ninja", "-C", directory / "build", "consensus_test"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout


def run_mutant(directory, name):
    """Returns whether a test failed with the mutant."""
    file_name, original, replacement = MUTANTS[name]
    path = directory / SOURCE_DIRECTORY / file_name
    source = path.read_text()
    path.write_text(source.replace(original, replacement))
    build_test(directory)
    path.write_text(source)
    for test_filter in ["*ScenarioTest*", "*RandomFaults"]:
        result = subprocess.run(
            [
                directory / "build/consensus_test",
                f"--gtest_filter={test_filter}",
                "--gtest_fail_fast",
            ],
            env=os.environ | {"CONSENSUS_SEED_COUNT": str(SEED_COUNT)},
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            failure = re.search(
                r"^seed \d+ failed.*|ScenarioTest\.\w+(?=/\d+, where)", result.stdout, re.M
            )
            print(f"{name}: found; {failure[0] if failure else 'the test crashed'}", flush=True)
            return True
    print(f"{name}: NOT FOUND in {SEED_COUNT} seeds", flush=True)
    return False


def main():
    names = sys.argv[1:] or list(MUTANTS)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "source"
        shutil.copytree(ROOT_DIRECTORY, directory, ignore=shutil.ignore_patterns("build*", ".*"))
        subprocess.run(
            ["cmake", "-G", "Ninja", "-B", "build", "-DPAGEPOOL_BUILD_TESTS=ON"],
            cwd=directory,
            check=True,
            capture_output=True,
        )
        found_count = sum(run_mutant(directory, name) for name in names)
    print(f"found {found_count} of {len(names)} planted bugs")
    return 0 if found_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
