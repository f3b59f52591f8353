// Directed sequences of faults. Those with a number are the counterexamples to simpler rules; see
// "What failed" in journal/decisions/majority-commit.md.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "consensus/model_group.h"

namespace pagepool::consensus::model {
namespace {

using testing::HasSubstr;

class ScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void TearDown() override {
    if (HasFailure()) std::cerr << group_->describe_hosts() << '\n';
  }

  // Host 0 is the primary.
  void start_group(std::uint32_t min_copy_count = 2, std::size_t member_count = 3) {
    group_.emplace(GetParam(), min_copy_count);
    for (std::size_t index = 0; index < member_count; ++index) get_host(index).start_instance();
    ASSERT_TRUE(wait_until_healthy(member_count));
    ASSERT_TRUE(get_host(0).is_serving());
    get_host(0).may_create_group = false;
    group_->run_for(500ms);
  }

  Host& get_host(std::size_t index) { return group_->hosts[index]; }
  [[nodiscard]] bool wait_until_healthy(std::size_t count = 3) {
    return group_->run_until([&] { return group_->is_healthy(count); });
  }
  [[nodiscard]] bool wait_for_writes(Duration timeout = 10s) {
    const std::size_t count = group_->acknowledged_log.size() + 3;
    return group_->run_until([&] { return group_->acknowledged_log.size() >= count; }, timeout);
  }
  void expect_no_primary() {
    group_->run_for(kLeaseDuration + 10ms);
    EXPECT_FALSE(group_->run_until([&] { return group_->find_primary() != nullptr; }));
  }
  void cut_link(int first, int second) {
    group_->is_cut[first][second] = group_->is_cut[second][first] = true;
  }
  void replace_disk(std::size_t index, const Disk& disk) {
    group_->has_lost_disk = true;
    get_host(index).lose_power();
    get_host(index).disk = disk;
    get_host(index).start_instance();
  }
  void stop_for_restart(std::size_t index) {
    Host& host = get_host(index);
    host.is_restarting = true;
    group_->write_probability = 0;
    ASSERT_TRUE(group_->run_until([&] { return host.get_status().is_restart_acknowledged; }));
    group_->run_for(20ms);
    host.lose_power();
  }
  std::string get_wait(std::size_t index) {
    return std::string(get_host(index).get_status().waiting_for.get_text());
  }
  std::string get_notice(std::size_t index) {
    return std::string(get_host(index).state->promotion_notice.load().text.get_text());
  }

  std::optional<Group> group_;
};

TEST_P(ScenarioTest, FailsOverWithoutEtcdSoonAfterTheGracePeriod) {
  start_group();
  group_->isolate_host(kEtcdIndex);
  get_host(0).lose_power();
  EXPECT_TRUE(group_->run_until([&] { return group_->find_primary() != nullptr; }, 1040ms));
  ASSERT_TRUE(wait_for_writes());
  EXPECT_EQ(group_->find_primary()->get_status().term, 2);
}

TEST_P(ScenarioTest, LostOrStalledStandbyDelaysNoWriteAndChangesNoKey) {
  start_group();
  const std::uint64_t revision = group_->etcd_value.revision;
  group_->write_probability = 1;
  get_host(1).stall_end_time = group_->now + 3s;
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(wait_for_writes(20ms));
  EXPECT_TRUE(wait_until_healthy());
  group_->run_for(5s);
  get_host(2).lose_power();
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(wait_for_writes(20ms));
  EXPECT_EQ(group_->etcd_value.revision, revision);
  EXPECT_FALSE(get_host(0).get_status().members[2].member.is_in_sync);
}

TEST_P(ScenarioTest, HealthyGroupSendsFewMessages) {
  start_group();
  for (Host& host : group_->hosts) host.sent_message_count = host.etcd_request_count = 0;
  group_->run_for(60s);
  std::uint64_t message_count = 0;
  std::uint64_t request_count = 0;
  for (const Host& host : group_->hosts) {
    message_count += host.sent_message_count;
    request_count += host.etcd_request_count;
  }
  EXPECT_LE(message_count, 60 * 42);
  EXPECT_LE(request_count, 14);
}

TEST_P(ScenarioTest, TwoOfThreeServeAfterAPowerLoss) {
  start_group();
  for (Host& host : group_->hosts) host.lose_power();
  get_host(1).start_instance();
  get_host(2).start_instance();
  EXPECT_TRUE(wait_for_writes(1500ms));
}

TEST_P(ScenarioTest, ReturningMemberDoesNotDeposeThePrimary) {
  start_group();
  group_->isolate_host(2);
  group_->run_for(5s);
  group_->is_cut = {};
  EXPECT_TRUE(wait_until_healthy());
  cut_link(0, 2);
  group_->run_for(5s);
  EXPECT_EQ(get_host(0).get_status().term, 1);
  EXPECT_TRUE(get_host(0).is_serving());
}

TEST_P(ScenarioTest, PrimaryThatReceivesNothingIsReplaced) {
  start_group();
  group_->is_cut[1][0] = group_->is_cut[2][0] = true;
  group_->run_for(1s);
  EXPECT_TRUE(wait_for_writes(1500ms));
}

TEST_P(ScenarioTest, PromotionAndRestartNeedNoGracePeriod) {
  start_group();
  get_host(2).request_promotion(/*is_forced=*/false);
  EXPECT_TRUE(group_->run_until([&] { return get_host(2).is_serving(); }, 200ms));
  ASSERT_TRUE(wait_until_healthy());
  const std::uint64_t lock_epoch = get_host(2).load_state().record.lock_epoch;
  EXPECT_EQ(lock_epoch, 2);

  ASSERT_NO_FATAL_FAILURE(stop_for_restart(2));
  group_->run_for(2s);
  get_host(2).start_instance();
  EXPECT_TRUE(group_->run_until([&] { return get_host(2).is_serving(); }, 100ms));
  EXPECT_EQ(get_host(2).load_state().record.lock_epoch, lock_epoch);
}

TEST_P(ScenarioTest, RestartedPrimaryKeepsItsRoleWhileItAcceptsNoConnection) {
  start_group();
  get_host(2).request_promotion(/*is_forced=*/false);
  ASSERT_TRUE(group_->run_until([&] { return get_host(2).is_serving(); }, 200ms));
  ASSERT_TRUE(wait_until_healthy());
  const std::uint64_t lock_epoch = get_host(2).load_state().record.lock_epoch;

  ASSERT_NO_FATAL_FAILURE(stop_for_restart(2));
  group_->run_for(1s);
  group_->is_cut[0][2] = group_->is_cut[1][2] = true;
  get_host(2).start_instance();
  group_->run_for(1s);
  group_->is_cut = {};
  EXPECT_TRUE(group_->run_until([&] { return get_host(2).is_serving(); }, 200ms));
  EXPECT_EQ(get_host(2).load_state().record.lock_epoch, lock_epoch);
}

TEST_P(ScenarioTest, StandbyThatLearnsOfARestartFromAnotherLeavesTheTermToThePrimary) {
  start_group();
  group_->write_probability = 1;
  group_->run_for(50ms);
  group_->write_probability = 0;
  group_->run_for(20ms);
  group_->is_cut[0][2] = true;
  replace_disk(0, get_host(0).disk);
  get_host(0).stall_end_time = group_->now + 50ms;
  ASSERT_TRUE(group_->run_until([&] { return group_->find_primary() != nullptr; }));
  EXPECT_TRUE(get_host(0).is_serving());
}

TEST_P(ScenarioTest, ReplacedReplicatorContinuesTheTerm) {
  start_group();
  get_host(0).replace_replicator();
  EXPECT_FALSE(group_->run_until([&] { return !get_host(0).is_serving(); }, 3s));
  EXPECT_EQ(get_host(0).get_status().term, 1);
  EXPECT_TRUE(wait_for_writes());
}

TEST_P(ScenarioTest, PrimaryWithAStalledOrMuchSlowerDiskHandsOver) {
  start_group();
  get_host(0).stall_end_time = group_->now + 5s;
  group_->run_for(100ms);
  EXPECT_TRUE(wait_for_writes(2600ms));
  ASSERT_TRUE(wait_until_healthy());
  Host& primary = *group_->find_primary();
  primary.sync_time = 200ms;
  EXPECT_TRUE(group_->run_until([&] { return !primary.is_serving(); }, 15s));
  EXPECT_TRUE(wait_for_writes(1s));
  EXPECT_FALSE(primary.is_serving());
}

TEST_P(ScenarioTest, EmptiedMemberReturnsWithANewIdAndASpareReplacesADeadOne) {
  start_group();
  replace_disk(1, {});
  EXPECT_TRUE(wait_until_healthy());
  get_host(2).lose_power();
  get_host(3).start_instance();
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_host(0).get_status().term, 1);
}

TEST_P(ScenarioTest, MembersKeepTheirIdsAtSwappedAddresses) {
  start_group();
  get_host(1).lose_power();
  get_host(2).lose_power();
  std::swap(get_host(1).address, get_host(2).address);
  get_host(1).start_instance();
  get_host(2).start_instance();
  EXPECT_TRUE(wait_until_healthy());
}

TEST_P(ScenarioTest, SurvivorOfAPairTakesOverWithASpare) {
  start_group(2, 2);
  get_host(0).lose_power();
  expect_no_primary();
  get_host(3).start_instance();
  EXPECT_TRUE(wait_for_writes());
}

TEST_P(ScenarioTest, SurvivorRepeatsATakeoverThatACrashHasInterrupted) {
  start_group(1, 2);
  const std::uint64_t revision = group_->etcd_value.revision;
  get_host(0).lose_power();
  get_host(1).sync_time = 100ms;
  ASSERT_TRUE(group_->run_until([&] { return group_->etcd_value.revision != revision; }));
  replace_disk(1, get_host(1).disk);
  EXPECT_TRUE(wait_for_writes());
}

TEST_P(ScenarioTest, PairDoesNotCompareItsLogsWithARestoredKey) {
  start_group(2, 2);
  const Disk old_disk = get_host(0).disk;
  const StoredValue old_key = group_->etcd_value;
  get_host(1).stall_end_time = group_->now + 20s;
  group_->write_probability = 0;
  get_host(2).start_instance();
  ASSERT_TRUE(group_->run_until([&] { return get_host(2).get_voters().size() == 3; }));
  group_->write_probability = 0.05;
  ASSERT_TRUE(wait_for_writes());
  get_host(2).lose_power();
  get_host(0).witness.reset();
  replace_disk(0, old_disk);
  replace_disk(1, get_host(1).disk);
  get_host(1).stall_end_time = {};
  group_->restore_etcd(old_key);
  expect_no_primary();
}

TEST_P(ScenarioTest, ReturningPartnerDoesNotWaitForTheCopyToASpare) {
  start_group(2, 2);
  get_host(0).lose_power();
  get_host(3).start_instance();
  ASSERT_TRUE(group_->run_until([&] { return get_host(1).get_status().term == 2; }));
  get_host(3).stall_end_time = group_->now + 60s;
  group_->run_for(1s);
  get_host(0).start_instance();
  EXPECT_TRUE(wait_for_writes());
}

TEST_P(ScenarioTest, OnlyTheDirectoryOfASoleVoterServesAtItsAddress) {
  start_group(1, 2);
  get_host(1).is_restarting = true;
  ASSERT_TRUE(group_->run_until([&] { return get_host(1).get_voters().size() == 1; }));
  group_->run_for(100ms);
  get_host(1).lose_power();
  ASSERT_TRUE(wait_for_writes());
  get_host(0).lose_power();
  get_host(1).address = get_host(0).address;
  get_host(1).start_instance();
  expect_no_primary();
  get_host(1).lose_power();
  get_host(0).witness.reset();
  get_host(0).start_instance();
  EXPECT_TRUE(wait_for_writes());
}

TEST_P(ScenarioTest, WithOneCopyTheGroupShrinksToItsLastMember) {
  start_group(1);
  get_host(2).lose_power();
  group_->run_for(3s);
  get_host(1).lose_power();
  EXPECT_FALSE(group_->run_until([&] { return !get_host(0).is_serving(); }, 3s));
  EXPECT_TRUE(wait_for_writes());
  get_host(1).start_instance();
  ASSERT_TRUE(wait_until_healthy(2));
  get_host(0).lose_power();
  EXPECT_TRUE(wait_for_writes(1500ms));
}

TEST_P(ScenarioTest, AllMembersCompareTheirLogsAfterLosingTheirWitnesses) {
  start_group();
  group_->isolate_host(1);
  group_->run_for(500ms);
  group_->restore_etcd({});
  for (Host& host : group_->hosts) {
    host.lose_power();
    host.witness.reset();
  }
  group_->is_cut = {};
  get_host(1).start_instance();
  get_host(2).start_instance();
  expect_no_primary();
  get_host(0).start_instance();
  EXPECT_TRUE(wait_until_healthy());
}

// 2 and 3.
TEST_P(ScenarioTest, OldDiskVotesByItsWitness) {
  start_group();
  const Disk old_disk = get_host(1).disk;
  group_->isolate_host(2);
  ASSERT_TRUE(wait_for_writes());
  get_host(0).lose_power();
  replace_disk(1, old_disk);
  group_->is_cut = {};
  expect_no_primary();
  get_host(0).start_instance();
  EXPECT_TRUE(wait_until_healthy());
}

// 4.
TEST_P(ScenarioTest, ForcedPromotionBarsTheOthers) {
  start_group();
  group_->allows_forced_loss = true;
  get_host(1).lose_power();
  get_host(2).lose_power();
  const StoredValue old_key = group_->etcd_value;
  group_->run_for(1s);
  get_host(0).request_promotion(/*is_forced=*/true);
  ASSERT_TRUE(group_->run_until([&] { return get_host(0).is_serving(); }));
  ASSERT_TRUE(wait_for_writes());
  EXPECT_THAT(get_notice(0), HasSubstr("is lost; writes have one copy"));
  // They hear its heartbeats, but receive none of its batches.
  get_host(1).stall_end_time = get_host(2).stall_end_time = group_->now + 1s;
  get_host(1).start_instance();
  get_host(2).start_instance();
  group_->run_for(500ms);
  get_host(0).lose_power();
  expect_no_primary();
  for (const bool restores_etcd : {false, true}) {
    if (restores_etcd) group_->restore_etcd(old_key);
    replace_disk(1, get_host(1).disk);
    replace_disk(2, get_host(2).disk);
    expect_no_primary();
  }
  get_host(0).start_instance();
  EXPECT_TRUE(wait_until_healthy());
}

TEST_P(ScenarioTest, ForcedPromotionOutranksTheTermsThatItsMemberHasMissed) {
  start_group();
  group_->allows_forced_loss = true;
  get_host(2).lose_power();
  for (const std::size_t index : {1, 0, 1}) {
    get_host(index).request_promotion(/*is_forced=*/false);
    ASSERT_TRUE(group_->run_until([&] { return get_host(index).is_serving(); }));
  }
  get_host(0).lose_power();
  get_host(1).lose_power();
  get_host(2).start_instance();
  get_host(2).request_promotion(/*is_forced=*/true);
  ASSERT_TRUE(group_->run_until([&] { return get_host(2).is_serving(); }));
  get_host(0).start_instance();
  get_host(1).start_instance();
  EXPECT_TRUE(wait_until_healthy());
}

TEST_P(ScenarioTest, ForcedPromotionIsRefusedBesideANewerLog) {
  start_group(3);
  const Disk old_disk = get_host(1).disk;
  ASSERT_TRUE(wait_for_writes());
  get_host(0).lose_power();
  group_->run_for(50ms);
  get_host(2).lose_power();
  get_host(2).witness.reset();
  get_host(2).start_instance();
  replace_disk(1, old_disk);
  get_host(1).request_promotion(/*is_forced=*/true);
  expect_no_primary();
  EXPECT_THAT(get_notice(1), HasSubstr("2 serves or has a newer log"));
}

TEST_P(ScenarioTest, ForcedPromotionBesideAServingPrimaryIsAHandover) {
  start_group(1, 2);
  get_host(1).request_promotion(/*is_forced=*/true);
  EXPECT_TRUE(group_->run_until([&] { return get_host(1).is_serving(); }));
  EXPECT_EQ(get_host(1).get_status().term, 2);
}

// 5.
TEST_P(ScenarioTest, EmptiedMemberDoesNotHelpAnOldPrimary) {
  start_group();
  group_->isolate_host(0);
  group_->run_for(1s);
  ASSERT_TRUE(wait_for_writes());
  group_->is_cut = {};
  group_->isolate_host(2);
  replace_disk(1, {});
  expect_no_primary();
  group_->is_cut = {};
  EXPECT_TRUE(wait_until_healthy());
}

// 6.
TEST_P(ScenarioTest, LaggingMemberDoesNotTakeOverAPairThatItsLogLacks) {
  start_group(1);
  get_host(2).stall_end_time = group_->now + 5s;
  ASSERT_TRUE(wait_for_writes());
  get_host(1).lose_power();
  ASSERT_TRUE(group_->run_until([&] { return get_host(0).get_voters().size() == 2; }));
  get_host(0).lose_power();
  expect_no_primary();
}

// 10.
TEST_P(ScenarioTest, LateTransferFindsNoServingPrimary) {
  start_group();
  get_host(1).request_promotion(/*is_forced=*/false);
  ASSERT_TRUE(group_->run_until([&] { return !get_host(0).is_serving(); }));
  get_host(1).pause_end_time = group_->now + 1500ms;
  group_->run_for(1400ms);
  group_->isolate_host(0);
  group_->run_for(1s);
  EXPECT_TRUE(wait_for_writes());
}

// 11.
TEST_P(ScenarioTest, WithThreeCopiesASpareReplacesADeadMember) {
  start_group(3);
  get_host(0).lose_power();
  group_->run_for(3s);
  EXPECT_THAT(get_wait(1) + get_wait(2), HasSubstr("a lease from 0"));
  EXPECT_FALSE(wait_for_writes(2s));
  get_host(3).start_instance();
  EXPECT_TRUE(wait_for_writes());
  EXPECT_TRUE(wait_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace pagepool::consensus::model
