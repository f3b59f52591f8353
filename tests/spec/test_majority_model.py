"""Checks the models of majority commits, their planted bugs, and that they reach their goals."""

import pytest

from harness.spin import assert_verified, check_model

# Each search is a model and its definitions. spec/majority_parameters.pml explains the definitions.
SEARCHES = {
    "elections": "majority ELECTION_COUNT=3 FEATURES=UNSYNCED_TAIL+PUBLICATION"
    " FAULTS=RESTART+FAILED_ELECTION",
    "writes": "majority ELECTION_COUNT=1 WRITE_COUNT=3 FEATURES=UNSYNCED_TAIL+PUBLICATION"
    " FAULTS=RESTART FAULT_COUNT=2",
    "old_disks": "majority ELECTION_COUNT=3 FAULTS=OLD_DISK+DAMAGED_LAST_BATCH",
    "copies_and_progress": "majority FEATURES=COPIES+PROGRESS FAULTS=RESTART+OLD_DISK",
    "lost_witnesses": "majority FEATURES=PROGRESS FAULT_COUNT=2"
    " FAULTS=EMPTY_DISK+OLD_DISK_WITHOUT_WITNESS+RESTORED_ETCD",
    "rejoining": "majority ELECTION_COUNT=1 CHANGE_COUNT=2"
    " FAULTS=EMPTY_DISK+OLD_DISK_WITHOUT_WITNESS+MISSING_WITNESS",
    "replaced_hosts": "majority MEMBER_COUNT=4 ELECTION_COUNT=1 CHANGE_COUNT=1"
    " FAULTS=REPLACED_HOST",
    "cloned_hosts": "majority MEMBER_COUNT=4 ELECTION_COUNT=1 CHANGE_COUNT=1 FAULTS=CLONED_HOST",
    "list_changes": "majority MEMBER_COUNT=4 WRITE_COUNT=0 CHANGE_COUNT=2",
    "four_voters": "majority MEMBER_COUNT=4 VOTER_COUNT=4 WRITE_COUNT=0 CHANGE_COUNT=2",
    "three_copies": "majority MEMBER_COUNT=4 MIN_COPIES=3 ELECTION_COUNT=1 WRITE_COUNT=0"
    " CHANGE_COUNT=2 FEATURES=PROGRESS",
    "one_copy": "majority MIN_COPIES=1 ELECTION_COUNT=1 CHANGE_COUNT=2"
    " FEATURES=TAKEOVERS+PROGRESS FAULTS=OLD_DISK",
    "shrinking_to_a_pair": "majority MIN_COPIES=1 WRITE_COUNT=0 CHANGE_COUNT=1"
    " FEATURES=TAKEOVERS+UNSYNCED_TAIL FAULTS=RESTART",
    "pair": "majority VOTER_COUNT=2 CHANGE_COUNT=1 FEATURES=TAKEOVERS"
    " FAULTS=OLD_DISK+RESTORED_ETCD",
    "pair_progress": "majority VOTER_COUNT=2 ELECTION_COUNT=1 CHANGE_COUNT=1"
    " FEATURES=TAKEOVERS+PROGRESS FAULTS=RESTART+OLD_DISK+RESTORED_ETCD",
    "pair_with_one_copy": "majority MEMBER_COUNT=2 VOTER_COUNT=2 MIN_COPIES=1 CHANGE_COUNT=2"
    " FEATURES=TAKEOVERS+PROGRESS FAULTS=OLD_DISK+RESTORED_ETCD",
    "comparison": "majority FEATURES=COMPARISONS+PROGRESS FAULT_COUNT=2"
    " FAULTS=MISSING_WITNESS+OLD_DISK_WITHOUT_WITNESS+EMPTY_DISK",
    "comparison_with_clone": "majority MEMBER_COUNT=4 WRITE_COUNT=0 FEATURES=COMPARISONS"
    " FAULT_COUNT=2 FAULTS=MISSING_WITNESS+CLONED_HOST",
    "comparison_in_pair": "majority VOTER_COUNT=2 ELECTION_COUNT=1 WRITE_COUNT=0 CHANGE_COUNT=1"
    " FEATURES=COMPARISONS+TAKEOVERS FAULT_COUNT=2 FAULTS=MISSING_WITNESS+EMPTY_DISK+RESTORED_ETCD",
    "comparison_after_change": "majority WRITE_COUNT=0 CHANGE_COUNT=2 FEATURES=COMPARISONS"
    " FAULTS=EMPTY_DISK",
    "comparison_with_stale_key": "majority ELECTION_COUNT=1 FEATURES=COMPARISONS FAULT_COUNT=3"
    " FAULTS=MISSING_WITNESS+OLD_DISK_WITHOUT_WITNESS+RESTORED_ETCD",
    "force": "majority WRITE_COUNT=0 CHANGE_COUNT=1 FEATURES=FORCE FAULTS=RESTORED_ETCD",
    "lease": "majority_lease MAX_TERM=4",
    "pre_vote": "majority_lease HEALTHY_MAJORITY=1",
    "disk": "majority_disk",
    "versions": "majority_versions",
    "lock_epoch": "majority_lock_epoch",
    "standby_reads": "majority_standby_reads",
    "upgrade": "majority_upgrade",
}

# A search, the bug that is planted in it, and the property that must then fail.
PLANTED_BUGS = [
    ("elections", "VOTE_IGNORES_LOG", "no_write_is_lost"),
    ("elections", "EARLIER_TERM_COMMITS_BY_COUNT", "no_write_is_lost"),
    ("elections", "SERVES_BEFORE_OWN_COMMIT", "no_read_is_stale"),
    ("elections", "NO_GRACE_PERIOD", "no_read_is_stale"),
    ("elections", "PUBLISHES_DURABLE_RECORDS", "published_record_is_kept"),
    ("writes", "CRASHED_PRIMARY_RESUMES_TERM", "position_has_one_content"),
    ("elections", "LOG_MOVE_ERASES_TERMS", "no_write_is_lost"),
    ("elections", "OFFLINE_ADOPTION", "no_write_is_lost"),
    ("old_disks", "WITNESS_IS_IGNORED", "no_write_is_lost"),
    ("old_disks", "WITNESS_LACKS_LAST_BATCH", "no_write_is_lost"),
    ("old_disks", "WITNESS_LACKS_TERM", "position_has_one_content"),
    ("old_disks", "TRUNCATION_ALWAYS_LOWERS_WITNESS", "no_write_is_lost"),
    ("copies_and_progress", "COPY_RESETS_WITNESS", "no_write_is_lost"),
    ("copies_and_progress", "COPIED_MEMBER_ABSTAINS", "group_makes_progress"),
    ("copies_and_progress", "ELECTION_NEEDS_ETCD", "group_makes_progress"),
    ("rejoining", "LOST_MEMBER_KEEPS_ID", "no_write_is_lost"),
    ("rejoining", "LOST_MEMBER_RETURNS_AFTER_CATCH_UP", "no_write_is_lost"),
    ("replaced_hosts", "LOST_MEMBER_KEEPS_ID", "no_write_is_lost"),
    ("cloned_hosts", "LOST_MEMBER_RETURNS_AFTER_TERM_REPORTS", "no_write_is_lost"),
    ("four_voters", "CHANGE_BEFORE_OWN_COMMIT", "no_write_is_lost"),
    ("list_changes", "CHANGE_BEFORE_PREVIOUS_COMMIT", "no_write_is_lost"),
    ("three_copies", "COMMIT_NEEDS_MIN_COPIES", "group_makes_progress"),
    ("three_copies", "LIST_COMMIT_ACKNOWLEDGES_WRITES", "write_has_min_copies"),
    ("three_copies", "NON_VOTER_RECEIVES_UNCOMMITTED_RECORDS", "group_makes_progress"),
    ("three_copies", "NEWER_LIST_BARS", "group_makes_progress"),
    ("shrinking_to_a_pair", "TAKEOVER_BY_LIST_OUTSIDE_LOG", "no_write_is_lost"),
    ("shrinking_to_a_pair", "TAKEOVER_OF_UNCOMMITTED_LIST", "no_write_is_lost"),
    ("pair", "CHANGE_BYPASSES_KEY", "no_write_is_lost"),
    ("pair", "KEY_WRITE_WITHOUT_LEASE", "no_write_is_lost"),
    ("pair", "TAKEOVER_IGNORES_WITNESS", "no_write_is_lost"),
    ("pair", "RESTORE_KEEPS_CLUSTER_TOKEN", "no_write_is_lost"),
    ("pair_progress", "TAKEOVER_IS_NOT_REPEATABLE", "group_makes_progress"),
    ("comparison_with_clone", "COMPARISON_KEEPS_IDS", "no_write_is_lost"),
    ("comparison_in_pair", "COMPARISON_IGNORES_KEY", "no_write_is_lost"),
    ("comparison_in_pair", "PAIR_COMPARES_WITH_STALE_KEY", "no_write_is_lost"),
    ("comparison_after_change", "COMPARISON_OF_UNCOMMITTED_LIST", "no_write_is_lost"),
    ("force", "START_IGNORES_KEY", "no_write_is_lost"),
    ("force", "STALE_KEY_ADMITS", "no_write_is_lost"),
    ("force", "HEARTBEAT_LIFTS_BAR", "no_write_is_lost"),
    ("force", "FORCE_SKIPS_NO_TERMS", "no_write_is_lost"),
    ("force", "FORCE_IGNORES_RUNNING_MEMBERS", "no_write_is_lost"),
    ("force", "KEY_IS_LOST_AFTER_FORCING_NON_VOTER", "no_write_is_lost"),
    ("lease", "NO_GRACE_PERIOD_AT_START", "no_read_is_stale"),
    ("lease", "CLOCK_RATES_DIFFER_TOO_MUCH", "no_read_is_stale"),
    ("lease", "LEASE_STARTS_AT_REPLY", "no_read_is_stale"),
    ("lease", "PRIMARY_VOTES_WITH_LEASE", "no_read_is_stale"),
    ("lease", "TRANSFER_KEEPS_LEASE", "no_read_is_stale"),
    ("lease", "SERVES_AGAIN_AFTER_TRANSFER", "no_read_is_stale"),
    ("lease", "TRANSFER_IGNORES_TERM", "no_read_is_stale"),
    ("lease", "WAIVER_OUTLASTS_ITS_TERM", "no_read_is_stale"),
    ("pre_vote", "NO_PRE_VOTE", "healthy_primary_stays"),
    ("disk", "CONFIRMS_AFTER_ONE_FLUSH", "confirmation_is_remembered"),
    ("disk", "WITNESS_IS_SYNCED_LATE", "confirmation_is_remembered"),
    ("disk", "WITNESS_PRECEDES_FIRST_FLUSH", "intact_disk_is_complete"),
    ("disk", "ERASES_BEFORE_LOWERING", "intact_disk_is_complete"),
    ("disk", "FAILED_BATCH_KEEPS_WITNESS", "intact_disk_is_complete"),
    ("disk", "TRUNCATION_REUSES_SEGMENT", "confirmation_is_remembered"),
    ("disk", "RECOVERY_PUBLISHES_DURABLE_LOG", "published_record_is_committed"),
    ("disk", "VOTES_BEFORE_WITNESS_SYNC", "vote_is_remembered"),
    ("disk", "RECOVERY_LEAVES_WITNESS_BEHIND", "confirmation_is_remembered"),
    ("versions", "TERM_STARTS_WITHOUT_GAP", "version_has_one_content"),
    ("versions", "GAP_FOLLOWS_LOCAL_LOG", "version_has_one_content"),
    ("versions", "DEFERS_BEFORE_OWN_COMMIT", "version_has_one_content"),
    ("lock_epoch", "EPOCH_SURVIVES_FAILBACK", "locked_cache_is_current"),
    ("lock_epoch", "EPOCH_IS_CHECKED_AT_SUBMISSION", "locked_cache_is_current"),
    ("lock_epoch", "EPOCH_IS_STORED_AFTER_RECORD", "locked_cache_is_current"),
    ("lock_epoch", "EACH_TERM_IS_AN_EPOCH", "restart_keeps_epoch"),
    ("standby_reads", "REPAIR_SOURCE_DOES_NOT_WAIT", "repair_keeps_content"),
    ("standby_reads", "REPAIR_IGNORES_LATER_WRITES", "repair_keeps_content"),
    ("standby_reads", "REPAIR_IGNORES_UNCOMMITTED_WRITES", "repair_keeps_content"),
    ("standby_reads", "BACKUP_USES_EARLIER_HEARTBEAT", "backup_is_current"),
    ("standby_reads", "BACKUP_ASKS_PRIMARY_WITHOUT_LEASE", "backup_is_current"),
    ("standby_reads", "BACKUP_DOES_NOT_WAIT", "backup_is_current"),
    ("upgrade", "VOTERS_ARE_SAVED_CONFIGURATION", "no_write_is_lost"),
    ("upgrade", "CONVERTS_AFTER_OWN_PREFLIGHT", "upgrade_can_finish"),
    ("upgrade", "PREFLIGHT_SURVIVES_KEY_CHANGE", "upgrade_can_finish"),
    ("upgrade", "OLD_RELEASE_ACCEPTS_NEW_KEY", "no_write_is_lost"),
]

GOALS = [
    ("elections", "AFTER_TRUNCATION"),
    ("old_disks", "ELECTED_BY_OLD_DISK"),
    ("copies_and_progress", "BESIDE_COPY"),
    ("lost_witnesses", "ELECTED_WITH_STALE_KEY"),
    ("rejoining", "WITH_NEW_ID_AS_VOTER"),
    ("pair", "AFTER_TAKEOVER"),
    ("comparison", "AFTER_COMPARISON"),
    ("comparison_with_stale_key", "AFTER_COMPARISON_WITH_STALE_KEY"),
    ("force", "WITH_SECOND_VOTER_AFTER_FORCE"),
    ("lease", "AFTER_FAILOVER"),
    ("lease", "AFTER_HANDOVER_WITHIN_GRACE_PERIOD"),
    ("disk", "WITH_LOG_BEHIND_WITNESS"),
    ("disk", "WITH_BATCH_OF_LAST_TERM"),
    ("versions", "AFTER_LOST_DEFERRED_WRITE"),
    ("lock_epoch", "WITH_LOCK_FROM_EARLIER_TERM"),
    ("standby_reads", "AFTER_REPAIR"),
    ("standby_reads", "AFTER_BACKUP"),
    ("upgrade", "BESIDE_DEAD_MEMBER"),
]


@pytest.mark.parametrize("search_name", SEARCHES)
def test_all_properties_hold(tmp_path, search_name):
    model_name, *definitions = SEARCHES[search_name].split()
    assert_verified(check_model(tmp_path, *definitions, model_name=model_name))


def assert_violated(directory, search_name, property_name, extra_definition):
    model_name, *definitions = SEARCHES[search_name].split()
    definitions += [extra_definition, f"PROPERTY={property_name}"]
    report = check_model(directory, *definitions, model_name=model_name, optimization_level=0)
    assert f"assertion violated {property_name} " in report


@pytest.mark.parametrize(("search_name", "bug_name", "property_name"), PLANTED_BUGS)
def test_planted_bug_has_a_counterexample(tmp_path, search_name, bug_name, property_name):
    assert_violated(tmp_path, search_name, property_name, f"PLANTED_BUG={bug_name}")


@pytest.mark.parametrize(("search_name", "goal_name"), GOALS)
def test_goal_is_reached(tmp_path, search_name, goal_name):
    assert_violated(tmp_path, search_name, "goal_is_unreached", f"GOAL={goal_name}")
