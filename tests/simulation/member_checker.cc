#include "simulation/member_checker.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "simulation/memory_owners.h"
#include "storage/encoding.h"

namespace pagepool::simulation {
namespace {

constexpr std::size_t kHeaderLsnOffsetBytes = 56;

// Returns the value that the store of the version, which is about to happen, makes current.
template <typename T, Owner kOwner>
T load_next_value(const PublishedValue<T, kOwner>& value) {
  struct Layout {
    std::uint64_t version;
    std::array<T, 2> copies;
  };
  static_assert(sizeof(Layout) == sizeof(value));
  const auto& layout = reinterpret_cast<const Layout&>(value);
  return layout.copies.at((layout.version + 1) % 2);
}

}  // namespace

struct MemberChecker::HostHistory {
  std::optional<StoredMemberState> stored;  // The last one, unless a failed sync may have lost it.
  MemberRank min_rank;  // A truncation lowers it before the next state is stored.
  Lsn max_committed_lsn = 0;
  const ControlHeader* previous_header = nullptr;
};

MemberChecker::MemberChecker(const RunningInstance& instance)
    : config_(instance.shared.get_config()),
      log_(instance.shared.header->log),
      member_(instance.shared.header->member),
      host_([]() -> HostHistory& {
        static std::array<HostHistory, kHostCount> histories;
        return histories.at(get_scheduler().get_host_index());
      }()),
      commit_file_(disk_.entries.at(instance.storage.paths.get_commit_path())),
      stored_sequence_(member_.record_sequence.load()) {
  const ScopedAtomicSection section;
  if (!config_.has_feature(TestFeature::kSegments)) {
    log_file_ = disk_.entries.at(instance.storage.paths.get_log_path());
    log_file_->is_discarded_by_any_sync = true;
    log_file_->observe_submitted_write = [this, previous = log_file_->observe_submitted_write](
                                             auto offset_bytes, auto bytes) {
      observe_log_write(offset_bytes, bytes);
      previous(offset_bytes, bytes);
    };
  }
  commit_file_->is_discarded_by_any_sync = true;
  commit_file_->observe_submitted_write = [this](auto offset_bytes, auto bytes) {
    check_record_write("commit file", commit_file_.get(), offset_bytes, bytes);
  };
  disk_.observe_witness_write = [this](auto offset_bytes, auto bytes) {
    const auto entry = disk_.entries.find(kWitnessCopyPath);
    const bool is_overwrite = bytes.size() == kBlockSizeBytes && entry != disk_.entries.end();
    check_record_write("witness", is_overwrite ? entry->second.get() : nullptr, offset_bytes,
                       bytes);
  };
  if (disk_.write_cache) {
    disk_.write_cache->observe_failure = [this](bool is_reported) {
      const ScopedAtomicSection failure_section;
      failure_sequence_ = member_.record_sequence.load();
      if (!is_reported) unreported_failure_sequence_ = failure_sequence_;
    };
  }
  observe_stores(&member_.stored, [this] { check_stored_state(); });
  observe_stores(&log_.published_lsn, [this] { check_publication(); });
  if (const ControlHeader* previous =
          std::exchange(host_.previous_header, instance.shared.header)) {
    host_.max_committed_lsn =
        std::max({host_.max_committed_lsn, previous->member.committed_lsn.load(),
                  previous->stream.restart_lsn.load()});
  }
  check_start();
}

std::optional<FoundMemberRecord> MemberChecker::read_durable_record(
    const Inode& file, std::optional<std::uint64_t> torn_offset_bytes) const {
  std::vector<std::byte> blocks = file.read_durable_bytes(0, file.get_size());
  if (torn_offset_bytes) std::memset(&blocks.at(*torn_offset_bytes), 0, kBlockSizeBytes);
  return find_member_record(blocks, config_.instance_id);
}

std::vector<std::pair<const char*, const Inode*>> MemberChecker::list_record_files() const {
  std::vector<std::pair<const char*, const Inode*>> files = {{"commit file", commit_file_.get()}};
  for (const auto* entries : {&disk_.entries, &disk_.durable_entries}) {
    if (const auto entry = entries->find(kWitnessCopyPath); entry != entries->end())
      files.emplace_back("witness", entry->second.get());
  }
  return files;
}

void MemberChecker::check_start() {
  auto& counters = get_scheduler().counters;
  const StoredMemberState state = member_.stored.load();
  const VoterState& voter = state.record.voter;
  for (const auto& [name, file] : list_record_files()) {
    const auto record = read_durable_record(*file);
    SIMULATION_REQUIRE(record && record->record == state.record,
                       "the start has not stored its state in the {}", name);
  }
  SIMULATION_REQUIRE(state.record.confirmed.get_rank() >= state.log_rank,
                     "the witness has lsn={}, but the member confirms lsn={}",
                     state.record.confirmed.lsn, state.log_rank.end_lsn);
  if (log_.has_uncommitted_tail()) ++counters["member: starts with an uncommitted tail"];
  if (state.record.confirmed.get_rank() != state.log_rank)
    ++counters["member: starts behind the witness"];
  SIMULATION_REQUIRE(
      state.record.committed.group.term == 0 ||
          log_.published_lsn.load() <= host_.max_committed_lsn,
      "the start has published lsn={}, but this host has learned only of a commit of lsn={}",
      log_.published_lsn.load(), host_.max_committed_lsn);
  if (host_.stored && host_.stored->record.voter.directory_id == voter.directory_id) {
    const VoterState& previous = host_.stored->record.voter;
    SIMULATION_REQUIRE(voter.term > previous.term ||
                           (voter.term == previous.term && (previous.voted_id == DirectoryId{} ||
                                                            voter.voted_id == previous.voted_id)),
                       "the member has kept its id, but has term={} and not its vote of term={}",
                       voter.term, previous.term);
    SIMULATION_REQUIRE(
        state.record.confirmed.get_rank() >= host_.min_rank,
        "the member has kept its id, but has forgotten that it confirmed term={} lsn={}",
        host_.min_rank.term, host_.min_rank.end_lsn);
  } else if (host_.stored) {
    ++counters["member: new ids at a start"];
  }
  host_.stored = state;
  host_.min_rank = state.record.confirmed.get_rank();
}

void MemberChecker::check_log_is_durable(const char* claim, Lsn end_lsn) const {
  for (const auto& [lsn, batch] : unconfirmed_batches_) {
    const auto& [offset_bytes, bytes] = batch;
    SIMULATION_REQUIRE(
        lsn >= end_lsn || log_file_->read_durable_bytes(offset_bytes, bytes.size()) == bytes,
        "the {} has lsn={}, but the batch at lsn={} is not durable", claim, end_lsn, lsn);
  }
}

void MemberChecker::check_stored_state() {
  const ScopedAtomicSection section;
  const StoredMemberState previous = member_.stored.load();
  const StoredMemberState state = load_next_value(member_.stored);
  stored_sequence_ = disk_.read_mapped_witness ? disk_.read_mapped_witness().acknowledged_lsn : 0;
  check_log_is_durable("confirmation", state.log_rank.end_lsn);
  unconfirmed_batches_.erase(unconfirmed_batches_.begin(),
                             unconfirmed_batches_.lower_bound(state.log_rank.end_lsn));
  bool is_durable = true;
  for (const auto& [name, file] : list_record_files()) {
    const auto record = read_durable_record(*file);
    if (record && record->sequence >= stored_sequence_) continue;
    const bool shares_flush = file == commit_file_.get()
                                  ? log_.commit_cycle.load() != CommitCycle::kSeparateSyncs
                                  : log_.commit_cycle.load() == CommitCycle::kSharedFlush;
    SIMULATION_REQUIRE(
        stored_sequence_ <= (shares_flush ? unreported_failure_sequence_ : failure_sequence_),
        "the state with sequence={} counts as stored, but the durable {} has sequence={}",
        stored_sequence_, name, record ? record->sequence : 0);
    is_durable = false;
    ++get_scheduler().counters["member: states that a failed sync has discarded"];
  }
  const MemberRank rank = state.record.confirmed.get_rank();
  const MemberRank previous_rank = previous.record.confirmed.get_rank();
  SIMULATION_REQUIRE(rank >= previous_rank ||
                         (member_.truncation_lsn.load() != 0 && previous.log_rank == previous_rank),
                     "the confirmed rank has fallen from term={} lsn={} to term={} lsn={}",
                     previous_rank.term, previous_rank.end_lsn, rank.term, rank.end_lsn);
  SIMULATION_REQUIRE(
      state.record.committed.lsn <= std::max(previous.log_rank.end_lsn, log_.published_lsn.load()),
      "the stored commit of lsn={} includes a batch that could still be erased",
      state.record.committed.lsn);
  if (state.log_rank.end_lsn < previous.log_rank.end_lsn)
    ++get_scheduler().counters["member: truncations"];
  host_.stored = is_durable ? std::optional(state) : std::nullopt;
  host_.min_rank = rank;
}

void MemberChecker::check_publication() {
  const ScopedAtomicSection section;
  const Lsn lsn = log_.visible_lsn.load();
  SIMULATION_REQUIRE(lsn <= member_.committed_lsn.load(),
                     "lsn={} is published, but the committed LSN is {}", lsn,
                     member_.committed_lsn.load());
  const StoredMemberState state = member_.stored.load();
  SIMULATION_REQUIRE(lsn <= std::max(state.log_rank.end_lsn, log_.tail_lsn.load()),
                     "lsn={} is published, but only lsn={} is confirmed", lsn,
                     state.log_rank.end_lsn);
  SIMULATION_REQUIRE(state.log_group.lsn >= lsn || state.log_group == state.record.committed.group,
                     "the group record at lsn={} is published, but is not stored as committed",
                     state.log_group.lsn);
  if (log_.has_uncommitted_tail())
    ++get_scheduler().counters["member: batches published from the tail"];
}

void MemberChecker::observe_log_write(std::uint64_t offset_bytes,
                                      std::span<const std::byte> bytes) {
  const ScopedAtomicSection section;
  const Lsn confirmed_lsn = member_.stored.load().log_rank.end_lsn;
  if (const auto lsn = load_record<Lsn>(bytes.subspan(kHeaderLsnOffsetBytes)); lsn != 0) {
    if (lsn >= confirmed_lsn)
      unconfirmed_batches_[lsn] = {offset_bytes, {bytes.begin(), bytes.end()}};
    return;
  }
  ++get_scheduler().counters["member: erasures"];
  const Lsn first_lsn = log_.get_window_lsn();
  unconfirmed_batches_.erase(unconfirmed_batches_.lower_bound(first_lsn),
                             unconfirmed_batches_.end());
  SIMULATION_REQUIRE(confirmed_lsn <= first_lsn,
                     "the log is erased from lsn={}, but lsn={} is confirmed", first_lsn,
                     confirmed_lsn);
  if (const StoredMemberState state = member_.stored.load();
      state.record.confirmed.get_rank() != state.log_rank ||
      stored_sequence_ <= failure_sequence_) {
    return;
  }
  for (const auto& [name, file] : list_record_files()) {
    const Lsn lsn = read_durable_record(*file).value().record.confirmed.lsn;
    SIMULATION_REQUIRE(lsn <= first_lsn, "the log is erased from lsn={}, but the {} has lsn={}",
                       first_lsn, name, lsn);
  }
}

// `file` is null for the first write of a new one.
void MemberChecker::check_record_write(const char* file_name, const Inode* file,
                                       std::uint64_t offset_bytes,
                                       std::span<const std::byte> bytes) {
  const ScopedAtomicSection section;
  const auto written = find_member_record(bytes, config_.instance_id);
  SIMULATION_REQUIRE(written, "a write of the {} has no member record", file_name);
  const StoredMemberState state = member_.stored.load();
  const LogEnd& confirmed = written->record.confirmed;
  if (confirmed != state.record.confirmed && written->sequence == member_.record_sequence.load())
    check_log_is_durable(file_name, confirmed.lsn);
  if (member_.truncation_lsn.load() != 0 && state.log_rank == state.record.confirmed.get_rank())
    host_.min_rank = std::min(host_.min_rank, confirmed.get_rank());
  if (file == nullptr || stored_sequence_ <= failure_sequence_) return;
  const auto remaining = read_durable_record(*file, offset_bytes);
  SIMULATION_REQUIRE(
      remaining && remaining->sequence >= stored_sequence_,
      "a torn write of the {} at offset_bytes={} would lose the state with sequence={}", file_name,
      offset_bytes, stored_sequence_);
}

}  // namespace pagepool::simulation
