// Combinations of empty and old disks, a restored etcd, replaced hosts and forced promotions.

#include <gmock/gmock.h>

#include "base/log.h"
#include "unit/replication/simulated_group.h"

namespace pagepool::membership_test {
namespace {

using std::chrono::seconds;

// The parameter is --min-copies.
class OutdatedMemberTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // --gtest_repeat continues with further seeds.
  static void run_seeds(const std::function<void(SimulatedGroup&)>& run_scenario) {
    static std::map<std::string, std::uint64_t> seeds;
    std::uint64_t& seed = seeds[testing::UnitTest::GetInstance()->current_test_info()->name()];
    for (int run_index = 0; run_index < 8 && !HasFailure(); ++run_index) {
      SimulatedGroup group(++seed, PlantedBug::kNone, GetParam());
      SCOPED_TRACE(fmt::format("seed {}", seed));
      ASSERT_TRUE(wait_until_healthy(group)) << group.describe_members();
      group.may_create_group = false;
      group.run_for(milliseconds(200));
      run_scenario(group);
      EXPECT_FALSE(group.has_stale_answer) << group.describe_members();
    }
  }

  static int draw_standby(SimulatedGroup& group) {
    return (group.find_primary() + 1 + static_cast<int>(group.random() % 2)) % 3;
  }

  static GroupConfiguration get_configuration(const SimulatedGroup& group, int index) {
    return group.members[index].state->record.load().configuration;
  }

  static std::string force_promotion(SimulatedGroup& group, int index) {
    GroupState& state = *group.members[index].state;
    const std::uint64_t version = state.promotion_notice.get_version();
    state.forced_promotion_deadline.store(group.members[index].get_clock() + seconds(8));
    EXPECT_NE(group.run_until([&] { return state.promotion_notice.get_version() != version; }),
              Duration::max())
        << group.describe_members();
    return std::string(state.promotion_notice.load().text.get_text());
  }
};

INSTANTIATE_TEST_SUITE_P(MinCopies, OutdatedMemberTest, testing::Values(1, 2));

TEST_P(OutdatedMemberTest, LossOfThePrimaryFailsOver) {
  run_seeds([](SimulatedGroup& group) {
    group.stop_instance(group.find_primary());
    isolate_member(group, kStoreIndex);  // etcd elects a leader.
    group.run_for(milliseconds(group.random() % 3000));
    group.is_cut = {};
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, EmptyOrOldDiskConfirmsNoOutdatedKey) {
  run_seeds([](SimulatedGroup& group) {
    const int first = group.find_primary();
    const int third = draw_standby(group);
    SimulatedGroup::Member& second = group.members[3 - first - third];
    const auto disk = group.random() % 2 == 0 ? std::pair(second.log, second.identity)
                                              : std::pair<Log, StoredIdentity>();
    group.stop_instance(third);
    group.run_for(seconds(1));
    const StoredValue key = group.random() % 2 == 0 ? group.stored_value : StoredValue();
    group.stop_instance(first);
    group.start_instance(third);
    ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();

    group.stop_instance(third);
    std::tie(second.log, second.identity) = disk;
    group.restore_store(key);
    group.start_instance(first);
    group.start_instance(second.index);
    group.run_for(seconds(3));
    EXPECT_EQ(group.find_primary(), -1);
  });
}

TEST_P(OutdatedMemberTest, OldDiskOfTheLastPrimaryDoesNotServe) {
  run_seeds([](SimulatedGroup& group) {
    SimulatedGroup::Member& primary = group.members[group.find_primary()];
    const std::pair disk(primary.log, primary.identity);
    for (const int offset : {1, 2, 3}) {
      group.stop_instance((primary.index + offset) % 3);
      group.run_for(seconds(1));
    }
    std::tie(primary.log, primary.identity) = disk;
    std::array indexes = {0, 1, 2};
    std::ranges::shuffle(indexes, group.random);
    for (const int index : indexes) {
      group.start_instance(index);
      group.run_for(milliseconds(1500));
    }
  });
}

TEST_P(OutdatedMemberTest, UnconfirmedDisksFetchTheLongerLogOfARemovedMember) {
  run_seeds([](SimulatedGroup& group) {
    const int removed = draw_standby(group);
    std::vector<std::pair<Log, StoredIdentity>> disks(group.members.size());
    for (const SimulatedGroup::Member& member : group.members)
      disks[member.index] = {member.log, member.identity};
    group.run_for(seconds(1));
    const Log surviving_log = group.observed_log;
    group.stop_instance(removed);
    group.run_for(seconds(1));
    for (SimulatedGroup::Member& member : group.members) {
      if (member.index != removed) std::tie(member.log, member.identity) = disks[member.index];
      group.start_instance(member.index);
    }
    group.observed_log = surviving_log;
    EXPECT_TRUE(wait_until_healthy(group)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, InSyncMembersRestartAlthoughOneHasMissedARemoval) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    SimulatedGroup::Member& standby = group.members[draw_standby(group)];
    const StoredIdentity identity = standby.identity;
    group.stop_instance(3 - primary - standby.index);
    group.run_for(seconds(1));
    standby.identity = identity;
    group.start_instance(standby.index);
    group.start_instance(primary);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, HostThatWasReplacedBeforeAClaimDoesNotTakeOver) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    SimulatedGroup::Member& standby = group.members[draw_standby(group)];
    const int other = 3 - primary - standby.index;
    group.stop_instance(other);
    group.run_for(seconds(1));
    SimulatedGroup::PausedHost host = group.replace_host(standby.index);
    standby.log = host.log;
    standby.identity = host.identity;
    group.start_instance(standby.index);
    group.start_instance(primary);
    group.run_for(seconds(2));
    group.stop_instance(primary);
    group.resume_host(standby.index, std::move(host));
    group.start_instance(other);
    group.run_for(seconds(3));
  });
}

TEST_P(OutdatedMemberTest, ReplacedHostDoesNotTakeOver) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    const int other = 3 - primary - standby;
    if (group.random() % 2 == 0) group.stop_instance(other);
    group.run_for(seconds(1));
    SimulatedGroup::PausedHost host = group.replace_host(standby);
    group.run_for(seconds(1));
    group.stop_instance(primary);
    group.resume_host(standby, std::move(host));
    group.start_instance(other);
    group.run_for(seconds(3));
    group.start_instance(primary);
    EXPECT_TRUE(wait_until_healthy(group)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, ForcedPromotionAfterARestoreOfEtcdReportsTheLossAndLasts) {
  run_seeds([](SimulatedGroup& group) {
    const int survivor = draw_standby(group);
    const StoredValue key = group.stored_value;
    isolate_member(group, survivor);
    group.run_for(seconds(1));
    for (std::uint64_t count = group.random() % 4; count != 0; --count) {
      group.start_instance(group.find_primary());
      ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
    }
    for (const int offset : {1, 2}) group.stop_instance((survivor + offset) % 3);
    group.restore_store(key);
    group.is_cut = {};
    group.run_for(seconds(3));
    ASSERT_EQ(group.find_primary(), -1);
    group.observed_log.clear();
    EXPECT_THAT(force_promotion(group, survivor), testing::StartsWith("any write"));
    group.run_for(seconds(1));
    for (const int offset : {1, 2}) group.start_instance((survivor + offset) % 3);
    EXPECT_TRUE(wait_until_healthy(group)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, ForcedPromotionBesideTheServingPrimaryIsASwitchover) {
  run_seeds([](SimulatedGroup& group) {
    group.run_for(seconds(1));
    EXPECT_EQ(force_promotion(group, draw_standby(group)), "");
  });
}

TEST_P(OutdatedMemberTest, StandbyTakesOverFromAClaimantThatSentNoHeartbeat) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    group.start_instance(primary);
    ASSERT_NE(group.run_until(
                  [&] { return group.members[primary].state->record.load().proposal.number != 0; }),
              Duration::max());
    group.stop_instance(primary);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, StandbyTakesOverAfterANumberWasSkippedForAnotherMember) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    const std::uint64_t number = get_configuration(group, standby).number;
    group.is_cut[primary][standby] = true;
    group.start_instance(3 - primary - standby);
    group.run_until([&] { return get_configuration(group, standby).number != number; });
    ASSERT_EQ(get_configuration(group, standby).number, number + 2);
    group.stop_instance(primary);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, StandbyTakesOverFromAClaimantThatCannotStoreItsTerm) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    SimulatedGroup::Member& claimant = group.members[3 - primary - standby];
    claimant.has_failed_term_file = true;
    group.is_cut[standby][kStoreIndex] = true;
    group.stop_instance(primary);
    group.start_instance(primary);
    group.is_cut[claimant.index][primary] = true;
    group.run_until([&] { return claimant.orders.role == StreamRole::kPrimary; });
    // The standby is silent while the former primary is admitted, which skips a number.
    group.members[standby].resume_time = group.now + 2 * kMemberTimeout;
    group.is_cut = {};
    group.run_for(3 * kMemberTimeout);
    group.stop_instance(claimant.index);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, EarlierRestartOfEtcdPreventsNoFailover) {
  run_seeds([](SimulatedGroup& group) {
    const SimulatedGroup::Member& primary = group.members[group.find_primary()];
    for (const std::uint64_t start_unix_time_ms : {1, 2}) {
      for (const int offset : {1, 2})
        group.members[(primary.index + offset) % 3].store_server = {1, 1, start_unix_time_ms};
      group.restore_store(group.stored_value);
      group.run_for(seconds(2));
    }
    group.stop_instance(primary.index);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, GroupServesIfEtcdFailsAtAnyTimeOfASwitchover) {
  run_seeds([](SimulatedGroup& group) {
    const SimulatedGroup::Member& primary = group.members[group.find_primary()];
    const SimulatedGroup::Member& standby = group.members[draw_standby(group)];
    standby.state->promotion_deadline.store(standby.get_clock() + seconds(8));
    group.run_until([&] { return !primary.is_serving(); });
    group.run_for(milliseconds(group.random() % 80));
    // Without its replies, a claim still applies.
    const bool loses_requests = group.random() % 2 == 0;
    for (int index = 0; index < kStoreIndex; ++index) {
      group.is_cut[kStoreIndex][index] = true;
      group.is_cut[index][kStoreIndex] = loses_requests;
    }
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
    group.is_cut = {};
    group.run_for(seconds(2));
    EXPECT_TRUE(wait_until_healthy(group)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, OlderCopyOfARemovedMemberConfirmsNoKey) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    SimulatedGroup::Member& third = group.members[3 - primary - standby];
    group.stop_instance(third.index);
    group.run_for(seconds(1));
    const std::tuple snapshot(group.stored_value, third.log, third.identity);
    isolate_member(group, standby);
    group.start_instance(third.index);
    group.run_for(seconds(2));
    group.stop_instance(primary);
    group.restore_store(std::get<StoredValue>(snapshot));
    std::tie(std::ignore, third.log, third.identity) = snapshot;
    third.identity.disk_state = DiskState::kOutdated;  // As record_witness_check() stores it.
    group.start_instance(third.index);
    group.is_cut = {};
    group.run_for(seconds(3));
  });
}

TEST_P(OutdatedMemberTest, DeposedPrimaryAdmitsNoEmptyDiskWithARestoredKey) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    const int third = 3 - primary - standby;
    group.stop_instance(third);
    group.run_for(seconds(1));
    const StoredValue key = group.stored_value;
    isolate_member(group, primary);
    group.start_instance(third);
    group.run_for(seconds(1));
    ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
    group.stop_instance(third);
    group.replace_host(standby);
    group.restore_store(key);
    group.is_cut = {};
    group.run_for(seconds(3));
    EXPECT_EQ(group.find_primary(), -1);
    group.start_instance(third);
    group.run_for(seconds(3));
  });
}

TEST(SoleMemberTest, RemovalIsNotRepeatedWithARestoredKey) {
  SimulatedGroup group(1, PlantedBug::kNone, /*min_copy_count=*/1);
  ASSERT_TRUE(wait_until_healthy(group));
  const int primary = group.find_primary();
  group.stop_instance((primary + 1) % 3);
  group.run_for(seconds(1));
  const StoredValue key = group.stored_value;
  isolate_member(group, primary);
  group.run_for(seconds(1));
  ASSERT_NE(group.members[primary].state->record.load().proposal.number, 0U);
  ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  group.stop_instance((primary + 2) % 3);
  group.restore_store(key);
  group.is_cut = {};
  group.run_for(seconds(3));
  EXPECT_FALSE(group.has_stale_answer);
}

TEST_P(OutdatedMemberTest, ReplacedReplicatorKeepsAServerUnverified) {
  run_seeds([](SimulatedGroup& group) {
    SimulatedGroup::Member& standby = group.members[draw_standby(group)];
    group.is_cut[group.find_primary()][kStoreIndex] = true;
    for (const std::uint64_t cluster_id : {1, 2}) {
      standby.store_server.cluster_id = cluster_id;
      group.run_for(seconds(1));
    }
    group.replace_replicator(standby.index);
    group.run_for(seconds(1));
    EXPECT_TRUE(standby.state->store_history.load().has_unverified_server);
  });
}

TEST_P(OutdatedMemberTest, ReplacedReplicatorOfAClaimantRemovesTheLostPrimary) {
  run_seeds([](SimulatedGroup& group) {
    const int primary = group.find_primary();
    const int standby = draw_standby(group);
    const SimulatedGroup::Member& claimant = group.members[3 - primary - standby];
    group.is_cut[standby][kStoreIndex] = true;
    group.stop_instance(primary);
    group.run_until([&] { return claimant.orders.role == StreamRole::kPrimary; });
    group.replace_replicator(claimant.index);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, DateThatWasSetBackHidesNoRestoreOfEtcd) {
  run_seeds([](SimulatedGroup& group) {
    SimulatedGroup::Member& first = group.members[group.find_primary()];
    const int third = draw_standby(group);
    const int second = 3 - first.index - third;
    group.stop_instance(third);
    group.run_for(seconds(1));
    const StoredValue key = group.stored_value;
    group.stop_instance(first.index);
    group.start_instance(third);
    ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();

    group.stop_instance(third);
    group.run_for(seconds(2));
    group.replace_host(second);
    group.restore_store(key);
    first.store_server.start_unix_time_ms = group.now / milliseconds(1);
    group.run_for(seconds(2));
    first.unix_time_offset = seconds(first.identity.confirmation_unix_time_s) - group.now;
    group.start_instance(first.index);
    group.run_for(seconds(3));
  });
}

TEST(ForcedPromotionTest, WaitsForTheThirdVoteBesideAServingPrimary) {
  SimulatedGroup group(1, PlantedBug::kNone, /*min_copy_count=*/3);
  ASSERT_TRUE(wait_until_healthy(group));
  group.run_for(seconds(1));
  const SimulatedGroup::Member& primary = group.members[group.find_primary()];
  const SimulatedGroup::Member& standby = group.members[(primary.index + 1) % 3];
  standby.state->forced_promotion_deadline.store(standby.get_clock() + seconds(8));
  group.run_until([&] { return !primary.is_serving(); });
  group.members[(primary.index + 2) % 3].resume_time = group.now + milliseconds(200);
  ASSERT_NE(group.run_until([&] { return standby.is_serving(); }), Duration::max());
  EXPECT_LT(standby.orders.term, kMinForcedIncrement);
}

TEST(SoleMemberTest, CrashDuringTheClaimNeedsNoRemovedMember) {
  SimulatedGroup group(1, PlantedBug::kNone, /*min_copy_count=*/1);
  ASSERT_TRUE(wait_until_healthy(group));
  const SimulatedGroup::Member& primary = group.members[group.find_primary()];
  for (const int offset : {1, 2}) group.stop_instance((primary.index + offset) % 3);
  group.run_for(seconds(2));
  const Term term = primary.orders.term;
  group.start_instance(primary.index);
  group.run_until([&] { return primary.identity.configuration.term > term; });
  group.start_instance(primary.index);
  EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
}

TEST(SoleMemberTest, CopyOfTheDiskFromOverAMinuteAgoDoesNotServe) {
  SimulatedGroup group(1, PlantedBug::kNone, /*min_copy_count=*/1);
  ASSERT_TRUE(wait_until_healthy(group));
  SimulatedGroup::Member& primary = group.members[group.find_primary()];
  for (const int offset : {1, 2}) group.stop_instance((primary.index + offset) % 3);
  group.run_for(seconds(2));
  const std::pair disk(primary.log, primary.identity);

  // The disk can miss one change in a crash.
  group.run_for(seconds(30));
  primary.identity = disk.second;
  group.start_instance(primary.index);
  ASSERT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();

  const std::pair later_disk(primary.log, primary.identity);
  group.run_for(seconds(61));
  std::tie(primary.log, primary.identity) = later_disk;
  group.start_instance(primary.index);
  group.run_for(seconds(3));
  EXPECT_FALSE(group.has_stale_answer);
}

TEST_P(OutdatedMemberTest, EarlierRestartOfEtcdDoesNotRequireARemovedMember) {
  run_seeds([](SimulatedGroup& group) {
    const int removed = draw_standby(group);
    group.stop_instance(removed);
    group.run_for(seconds(2));
    group.restore_store(group.stored_value);
    group.run_for(seconds(2));
    for (const int offset : {1, 2}) group.start_instance((removed + offset) % 3);
    EXPECT_LT(measure_write_gap(group), seconds(3)) << group.describe_members();
  });
}

TEST_P(OutdatedMemberTest, RandomFaultsWithRestoresOfEtcdGiveNoStaleAnswer) {
  run_seeds([](SimulatedGroup& group) {
    StoredValue key = group.stored_value;
    for (int fault_index = 0; fault_index < 20 && !group.has_stale_answer; ++fault_index) {
      const int index = static_cast<int>(group.random() % 3);
      const std::array<std::function<void()>, 9> faults = {
          [&] { group.stop_instance(index); },
          [&] { group.start_instance(index); },
          [&] { group.replace_replicator(index); },
          [&] {
            group.members[index].resume_time = group.now + milliseconds(group.random() % 6000);
          },
          [&] { isolate_member(group, index); },
          [&] { group.is_cut[index][kStoreIndex] = group.is_cut[kStoreIndex][index] = false; },
          [&] { group.is_cut = {}; },
          [&] { key = group.stored_value; },
          [&] { group.restore_store(key); }};
      const std::size_t kind_index = group.random() % faults.size();
      log_info("fault: kind_index={} member_index={}", kind_index, index);
      faults[kind_index]();
      group.run_for(milliseconds(group.random() % 2000));
    }
  });
}

}  // namespace
}  // namespace pagepool::membership_test
