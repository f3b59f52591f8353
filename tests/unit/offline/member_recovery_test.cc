#include "recovery/member_recovery.h"

#include <gtest/gtest.h>

#include "storage/commit_file.h"
#include "support/stored_instance.h"

namespace pagepool {
namespace {

constexpr DirectoryId kOwnId = {1};
constexpr DirectoryId kOtherId = {2};
constexpr DirectoryId kNewId = {3};

LogEnd make_log_end(std::uint64_t term, Lsn lsn) {
  return {lsn, {.record = {.lock_epoch = term}, .term = term, .lsn = 16}};
}

SequencedMemberRecord make_member_record(std::uint64_t sequence, const VoterState& voter,
                                         const LogEnd& confirmed) {
  return {.sequence = sequence, .record = {voter, confirmed, make_log_end(1, 20)}};
}

class MemberStartTest : public testing::Test {
 protected:
  [[nodiscard]] StoredMemberState choose_state() const {
    return choose_member_state(stored_, witness_, make_log_end(1, 20), end_, kNewId);
  }

  LogEnd end_ = make_log_end(2, 50);
  std::optional<SequencedMemberRecord> stored_ = make_member_record(7, {kOwnId, 2, kOtherId}, end_);
  FoundMemberWitness witness_{stored_, /*mapped_sequence=*/7};
};

TEST_F(MemberStartTest, IntactMemberKeepsItsState) {
  EXPECT_EQ(choose_state().record, stored_->record);
  EXPECT_TRUE(choose_state().is_complete());
}

TEST_F(MemberStartTest, BatchWhoseCycleWasInterruptedIsConfirmed) {
  end_ = make_log_end(2, 60);
  EXPECT_EQ(choose_state().record.confirmed, end_);
  EXPECT_TRUE(choose_state().is_complete());
}

TEST_F(MemberStartTest, OlderDiskKeepsTheTermVoteAndRankOfItsWitness) {
  witness_.copy = make_member_record(9, {kOwnId, 4, kOwnId}, make_log_end(3, 40));
  EXPECT_EQ(choose_state().record, witness_.copy->record);
  EXPECT_EQ(choose_state().log_rank, end_.get_rank());
  EXPECT_FALSE(choose_state().is_complete());
}

TEST_F(MemberStartTest, VoteCountsIfOnlyOneFileHasIt) {
  stored_->record.voter.voted_id = {};
  EXPECT_EQ(choose_state().record.voter.voted_id, kOtherId);
  std::swap(stored_, witness_.copy);
  EXPECT_EQ(choose_state().record.voter.voted_id, kOtherId);
}

TEST_F(MemberStartTest, DamagedLastBatchLeavesTheMemberIncompleteWithoutAWitnessToo) {
  end_ = make_log_end(2, 45);
  witness_ = {};
  EXPECT_EQ(choose_state().record.confirmed.lsn, 50);
  EXPECT_FALSE(choose_state().is_complete());
}

TEST_F(MemberStartTest, MissingForeignOrOlderWitnessChangesOnlyTheId) {
  const auto foreign = make_member_record(9, {kOtherId, 1}, make_log_end(2, 90));
  for (const FoundMemberWitness& witness :
       {FoundMemberWitness{}, {foreign}, {stored_, /*mapped_sequence=*/8}}) {
    witness_ = witness;
    MemberRecord expected = stored_->record;
    expected.voter.directory_id = kNewId;
    EXPECT_EQ(choose_state().record, expected);
  }
}

TEST_F(MemberStartTest, EmptyDirectoryTakesOnlyTheTermOfTheWitness) {
  stored_.reset();
  end_ = {16};
  EXPECT_EQ(choose_state().record.voter.directory_id, kNewId);
  EXPECT_EQ(choose_state().record.voter.term, 2);
  EXPECT_EQ(choose_state().record.confirmed, end_);
}

class MemberRecordFileTest : public testing::Test {
 protected:
  void store_sequence(std::uint64_t sequence, std::uint64_t epoch = 5) {
    SequencedMemberRecord record = make_member_record(sequence, {kOwnId}, make_log_end(2, 50));
    record.instance_id = instance_.instance_id;
    record.epoch = epoch;
    require_value(store_member_record(paths_, /*header_tag=*/1, record));
  }
  [[nodiscard]] std::uint64_t load_sequence() const {
    return require_value(load_member_record(paths_, instance_))
        .value_or(SequencedMemberRecord())
        .sequence;
  }

  TemporaryDirectory directory_;
  DataPaths paths_{directory_.get_path(), directory_.get_path()};
  InstanceRecord instance_{.instance_id = {9},
                           .features = TestFeatures().add_feature(TestFeature::kMajority),
                           .start_epoch = 5};
};

TEST_F(MemberRecordFileTest, PreviousRecordSurvivesAStartThatTearsEveryWrite) {
  store_sequence(1);
  store_sequence(2);
  EXPECT_EQ(load_sequence(), 2);
  for (std::uint32_t index = 1; index < kCommitSlotCount; ++index)
    flip_bit(paths_.get_commit_path(), index * kBlockSizeBytes + 3000);
  EXPECT_EQ(load_sequence(), 1);
}

TEST_F(MemberRecordFileTest, RecordOfAnotherEpochOrInstanceDoesNotCount) {
  EXPECT_EQ(load_sequence(), 0);
  store_sequence(1, /*epoch=*/4);  // As after a salvage, or a start outside the group.
  EXPECT_EQ(load_sequence(), 0);
  store_sequence(2, /*epoch=*/6);  // As after an interrupted start.
  EXPECT_EQ(load_sequence(), 2);
  instance_.instance_id = {8};
  EXPECT_EQ(load_sequence(), 0);
}

}  // namespace
}  // namespace pagepool
