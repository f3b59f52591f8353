#include <gmock/gmock.h>

#include "unit/replication/simulated_group.h"

namespace pagepool::membership_test {
namespace {

using std::chrono::seconds;

// As in spec/group.pml, one disk returns to an earlier state. Otherwise etcd does.
void inject_random_faults(SimulatedGroup& group, bool restarts_store = false) {
  const bool restores_store = group.random() % 2 == 0;
  SimulatedGroup::Member& restored_member = group.members[group.random() % 3];
  std::tuple<StoredValue, Log, StoredIdentity> snapshot;
  for (int fault_index = 0; fault_index < 25; ++fault_index) {
    const int index = static_cast<int>(group.random() % 3);
    SimulatedGroup::Member& member = group.members[index];
    const std::array<std::function<void()>, 12> faults = {
        [&] { group.stop_instance(index); },
        [&] { group.start_instance(index); },
        [&] { group.start_instance(index); },
        [&] { group.replace_replicator(index); },
        [&] { member.resume_time = group.now + milliseconds(group.random() % 3000); },
        [&] { isolate_member(group, index); },
        [&] { group.is_cut[group.random() % 4][group.random() % 4] = true; },
        [&] { group.is_cut = {}; },
        [&] {
          group.is_cut = {};
          group.has_long_delays = group.random() % 2 == 0;
        },
        [&] {
          if (member.state) member.state->promotion_deadline.store(member.get_clock() + seconds(2));
        },
        [&] {
          snapshot = {group.stored_value, restored_member.log, restored_member.identity};
        },
        [&] {
          if (restores_store) {
            group.stored_value = std::get<StoredValue>(snapshot);
            if (restarts_store) group.store_start_time = group.now;
            return;
          }
          std::tie(std::ignore, restored_member.log, restored_member.identity) = snapshot;
          group.start_instance(restored_member.index);
        }};
    faults[group.random() % faults.size()]();
    const std::uint64_t duration_draw = group.random();
    group.run_for(milliseconds(duration_draw % (group.random() % 2 == 0 ? 100 : 2000)));
  }
  group.is_cut = {};
  group.has_long_delays = false;
  for (const SimulatedGroup::Member& member : group.members) {
    if (!member.state) group.start_instance(member.index);
  }
}

void run_seed(std::uint64_t seed) {
  for (const bool restarts_store : {false, true}) {
    SimulatedGroup group(seed);
    ASSERT_TRUE(wait_until_healthy(group)) << "seed " << seed << group.describe_members();
    inject_random_faults(group, restarts_store);
    ASSERT_TRUE(wait_until_healthy(group)) << "seed " << seed << group.describe_members();
    ASSERT_FALSE(group.has_stale_answer) << "seed " << seed;
  }
}

TEST(MembershipFaultTest, NoAnswerIsStaleAndTheGroupRecovers) {
  // --gtest_repeat continues with further seeds.
  static std::uint64_t seed = 0;
  for (int run_index = 0; run_index < 20; ++run_index) run_seed(++seed);
}

TEST(MembershipFaultTest, RecoversFromARestoreOfEtcdBetweenTwoClaims) {
  for (const std::uint64_t seed : {5858, 5893}) run_seed(seed);
}

// Drift shows only if the standbys are much faster than the primary, but the fastest member wins
// the first election.
void isolate_slowest_primary(SimulatedGroup& group) {
  SimulatedGroup::Member& slowest =
      *std::ranges::min_element(group.members, {}, &SimulatedGroup::Member::clock_percent);
  slowest.state->promotion_deadline.store(slowest.get_clock() + seconds(2));
  group.run_for(seconds(2));
  isolate_member(group, slowest.index);
  group.run_for(seconds(2));
}

TEST(MembershipFaultTest, ToleratedDriftGivesNoStaleAnswer) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedGroup group(seed);
    ASSERT_TRUE(wait_until_healthy(group));
    isolate_slowest_primary(group);
    EXPECT_FALSE(group.has_stale_answer) << "seed " << seed;
  }
}

TEST(MembershipFaultTest, FindsEachPlantedBug) {
  for (const PlantedBug bug :
       {PlantedBug::kIgnoredLease, PlantedBug::kEqualRanks, PlantedBug::kFastClock}) {
    bool is_found = false;
    for (std::uint64_t seed = 1; seed <= 500 && !is_found; ++seed) {
      SimulatedGroup group(seed, bug);
      wait_until_healthy(group);
      if (bug == PlantedBug::kFastClock) {
        isolate_slowest_primary(group);
      } else {
        inject_random_faults(group);
        wait_until_healthy(group);
      }
      is_found = group.has_stale_answer;
    }
    EXPECT_TRUE(is_found) << "bug " << static_cast<int>(bug);
  }
}

class MembershipTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until_healthy(group_)) << group_.describe_members();
    primary_ = group_.find_primary();
    standby_ = (primary_ + 1) % 3;
    other_standby_ = (primary_ + 2) % 3;
  }

  PromotionNotice promote_member(int index, bool is_forced) {
    GroupState& state = *group_.members[index].state;
    const std::uint64_t version = state.promotion_notice.get_version();
    (is_forced ? state.forced_promotion_deadline : state.promotion_deadline)
        .store(group_.members[index].get_clock() + seconds(8));
    EXPECT_LT(group_.run_until([&] { return state.promotion_notice.get_version() != version; }),
              seconds(8))
        << group_.describe_members();
    return state.promotion_notice.load();
  }

  SimulatedGroup group_{1};
  int primary_ = 0;
  int standby_ = 0;
  int other_standby_ = 0;
};

TEST_F(MembershipTest, StandbyTakesOverAfterOneGracePeriod) {
  group_.stop_instance(primary_);
  EXPECT_LT(measure_write_gap(group_), milliseconds(1400));
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, LostStandbyIsRemovedBeforeTheLeaseEnds) {
  group_.stop_instance(standby_);
  EXPECT_LT(measure_write_gap(group_), kLeaseDuration - kHeartbeatInterval);
  EXPECT_EQ(group_.run_until([&] { return group_.find_primary() != primary_; }), Duration::max());
}

TEST_F(MembershipTest, GroupServesAgainInEveryPartitionThatLeavesTwoMembersWithEtcd) {
  // Each bit cuts one of the six links among the members and etcd.
  for (unsigned cut_mask = 0; cut_mask < 64; ++cut_mask) {
    unsigned bit_index = 0;
    for (int first = 0; first < kStoreIndex; ++first) {
      for (int second = first + 1; second <= kStoreIndex; ++second) {
        group_.is_cut[first][second] = group_.is_cut[second][first] =
            ((cut_mask >> bit_index++) & 1) != 0;
      }
    }
    const bool can_serve = std::ranges::any_of(std::array{0, 1, 2}, [&](int index) {
      const auto& is_cut = group_.is_cut[index];
      return !is_cut[kStoreIndex] && !(is_cut[(index + 1) % 3] && is_cut[(index + 2) % 3]);
    });
    group_.run_for(seconds(1));
    if (can_serve) {
      EXPECT_LT(measure_write_gap(group_), seconds(4)) << cut_mask << group_.describe_members();
    }
    group_.is_cut = {};
    ASSERT_TRUE(wait_until_healthy(group_)) << cut_mask << group_.describe_members();
    group_.run_for(seconds(1));
    ASSERT_TRUE(wait_until_healthy(group_)) << cut_mask << group_.describe_members();
  }
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, ReplacedReplicatorKeepsItsTermAndLeaseWithoutEtcd) {
  isolate_member(group_, kStoreIndex);
  for (int index = 0; index < 3; ++index) group_.replace_replicator(index);
  EXPECT_EQ(group_.run_until([&] { return group_.find_primary() != primary_; }), Duration::max());
}

TEST_F(MembershipTest, PlannedPromotionNeedsNoGracePeriod) {
  const Duration start_time = group_.now;
  EXPECT_EQ(promote_member(standby_, /*is_forced=*/false).text.get_text(), "");
  EXPECT_LT(group_.now - start_time, kGracePeriod / 2);
  EXPECT_EQ(group_.find_primary(), standby_);
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, RemovedMemberDoesNotTakeOverWithARestoredKeyThatListsIt) {
  const StoredValue snapshot = group_.stored_value;
  isolate_member(group_, standby_);
  group_.run_for(seconds(2));
  group_.stop_instance(primary_);
  group_.stored_value = snapshot;
  group_.is_cut[standby_][kStoreIndex] = group_.is_cut[kStoreIndex][standby_] = false;
  group_.run_for(seconds(3));
  group_.is_cut = {};
  group_.run_for(seconds(3));
  EXPECT_EQ(group_.find_primary(), -1);

  EXPECT_TRUE(promote_member(standby_, /*is_forced=*/true).is_refusal);
  EXPECT_FALSE(promote_member(other_standby_, /*is_forced=*/true).is_refusal);
  group_.start_instance(primary_);
  EXPECT_TRUE(wait_until_healthy(group_)) << group_.describe_members();
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, PromotionWithoutEtcdLeavesThePrimaryServing) {
  isolate_member(group_, kStoreIndex);
  const SimulatedGroup::Member& standby = group_.members[standby_];
  standby.state->promotion_deadline.store(standby.get_clock() + seconds(8));
  EXPECT_EQ(group_.run_until([&] { return group_.find_primary() != primary_; }), Duration::max());
}

TEST_F(MembershipTest, ClaimantWithAFailedDiskResigns) {
  SimulatedGroup::Member& claimant = group_.members[standby_];
  group_.run_for(seconds(1));
  claimant.has_failed_disk = true;
  group_.is_cut[other_standby_][kStoreIndex] = true;
  group_.stop_instance(primary_);
  ASSERT_NE(group_.run_until([&] { return claimant.orders.role == StreamRole::kPrimary; }),
            Duration::max());
  group_.is_cut = {};
  group_.start_instance(primary_);
  EXPECT_LT(measure_write_gap(group_), seconds(4)) << group_.describe_members();
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, PrimaryWithAStuckLogHandsTheGroupOver) {
  group_.members[primary_].has_stuck_log = true;
  group_.run_for(seconds(1));
  EXPECT_THAT(group_.find_primary(), testing::AnyOf(standby_, other_standby_));
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, ForcedClaimIsNotRepeatedAfterItsTimeout) {
  group_.stop_instance(standby_);
  group_.run_for(seconds(1));
  group_.stop_instance(primary_);
  group_.stop_instance(other_standby_);
  group_.start_instance(standby_);
  const SimulatedGroup::Member& standby = group_.members[standby_];
  standby.state->forced_promotion_deadline.store(standby.get_clock() + seconds(2));
  group_.is_store_full = true;
  group_.run_for(seconds(3));
  group_.is_store_full = false;
  group_.start_instance(primary_);
  group_.start_instance(other_standby_);
  EXPECT_TRUE(wait_until_healthy(group_)) << group_.describe_members();
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, StandbysDistrustARestoredKeyIfThePrimaryHasALowerMinCopies) {
  group_.members[primary_].state->min_copy_count = 1;
  group_.run_for(seconds(1));
  const StoredValue snapshot = group_.stored_value;
  isolate_member(group_, standby_);
  isolate_member(group_, other_standby_);
  group_.run_for(seconds(2));
  group_.stop_instance(primary_);
  group_.restore_store(snapshot);
  group_.is_cut = {};
  group_.run_for(seconds(3));
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, RequestsWaitUntilARestartedStandbyGrantsALease) {
  group_.stop_instance(other_standby_);
  group_.run_for(seconds(1));
  group_.members[standby_].is_restarting = true;
  group_.run_for(kHeartbeatInterval);
  group_.members[standby_].is_restarting = false;
  group_.start_instance(standby_);
  group_.is_cut[primary_][standby_] = true;  // Its supervisor accepts no connection yet.
  group_.run_for(seconds(2));
  const SimulatedGroup::Member& primary = group_.members[primary_];
  EXPECT_GT(primary.state->resumption_deadline.load(), primary.get_clock());
}

TEST_F(MembershipTest, ServingMembersReplaceARivalClaim) {
  GroupConfiguration rival = *decode_configuration(group_.stored_value.text);
  rival.claim_id += 2;
  rival.primary_index = set_member(rival, std::to_string(standby_), /*is_member_in_sync=*/true);
  const GroupConfiguration expected =
      *decode_configuration(std::exchange(group_.stored_value.text, encode_configuration(rival)));
  EXPECT_EQ(group_.run_until([&] { return group_.find_primary() != primary_; }), Duration::max());
  EXPECT_EQ(*decode_configuration(group_.stored_value.text), expected);
}

TEST_F(MembershipTest, MemberWithARivalClaimRejoins) {
  group_.stop_instance(standby_);
  GroupConfiguration& rival = group_.members[standby_].identity.configuration;
  rival.claim_id += 2;
  rival.primary_index = set_member(rival, std::to_string(standby_), /*is_member_in_sync=*/true);
  group_.start_instance(standby_);
  EXPECT_TRUE(wait_until_healthy(group_)) << group_.describe_members();
  EXPECT_FALSE(group_.has_stale_answer);
}

TEST_F(MembershipTest, ForcedPromotionOfAnOutdatedMemberReportsTheLoss) {
  group_.stop_instance(standby_);
  group_.run_for(seconds(2));
  group_.stop_instance(primary_);
  group_.stop_instance(other_standby_);
  group_.start_instance(standby_);
  group_.run_for(seconds(5));
  EXPECT_EQ(group_.find_primary(), -1);
  EXPECT_THAT(std::string(promote_member(standby_, /*is_forced=*/true).text.get_text()),
              testing::StartsWith("any write that the group acknowledged after"));
  group_.run_for(seconds(1));
  EXPECT_TRUE(group_.has_stale_answer);
}

}  // namespace
}  // namespace pagepool::membership_test
