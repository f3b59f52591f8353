#include "simulation/commit_checker.h"

#include <algorithm>

#include "base/checksum.h"
#include "platform/aligned_buffer.h"
#include "pool/slot_table.h"
#include "simulation/memory_owners.h"
#include "storage/commit_file.h"
#include "storage/encoding.h"

namespace pagepool::simulation {
namespace {

constexpr Duration kDocumentedWitnessTimeout = 50ms;

std::shared_ptr<Inode> find_inode(const std::map<std::string, std::shared_ptr<Inode>>& entries,
                                  const std::string& path) {
  const auto entry = entries.find(path);
  return entry == entries.end() ? nullptr : entry->second;
}

bool is_empty_batch(const SharedState& shared, const BatchRecord& batch) {
  if (batch.volume_record_number != 0) return false;
  if (batch.write_count == 0 || batch.next_lsn == batch.lsn) return true;
  const BatchedWrite& write = batch.writes[0];  // A standby has one for each streamed batch.
  return write.channel_index == kStreamChannelIndex &&
         shared.channels[kStreamChannelIndex].get_write(write.position).page_count == 0;
}

}  // namespace

CommitChecker::CommitChecker(const RunningInstance& instance, HistoryChecker& history)
    : instance_(instance),
      history_(history),
      log_file_(disk_.entries.at(instance.storage.paths.get_log_path())),
      commit_file_(find_inode(disk_.entries, instance.storage.paths.get_commit_path())) {
  const bool verifies_log = instance.storage.verifies_log;
  observe_log_file(*log_file_);
  for (const auto& [path, inode] : disk_.entries) {
    if (is_store_path(path)) observe_store_file(*inode);
  }
  disk_.observe_new_store_file = std::bind_front(&CommitChecker::observe_store_file, this);
  if (config_.has_feature(TestFeature::kSegments))
    disk_.entries.at(instance.storage.paths.get_manifest_path())->is_discarded_by_any_sync = true;
  if (config_.has_majority_commits()) return;  // Its records have another format.
  if (!verifies_log || (commit_file_ && commit_file_->get_size() < kCommitFileSizeBytes))
    commit_file_.reset();
  if (commit_file_) {
    commit_file_->is_discarded_by_any_sync = true;
    commit_file_->observe_submitted_write = [this](auto /*offset_bytes*/, auto bytes) {
      check_recorded_blocks("commit record", load_record<CommitRecord>(bytes).durable_lsn);
    };
  }
  disk_.observe_witness_write = [this](auto /*offset_bytes*/, auto bytes) {
    observe_witness_write(bytes);
  };
  if (disk_.write_cache) {
    disk_.write_cache->observe_failure = [this](bool is_reported) {
      const ScopedAtomicSection section;
      failure_lsn_ = log_.ordered_lsn.load();
      if (!is_reported) unreported_failure_lsn_ = failure_lsn_;
    };
  }
  observe_stores(&log_.durable_lsn, [this] { check_publication(); });
}

void CommitChecker::observe_store_file(Inode& file) {
  const DataPaths& paths = instance_.storage.paths;
  if (paths.log_directory == paths.data_directory) return observe_log_file(file);
  file.is_discarded_by_any_sync = true;
}

void CommitChecker::observe_log_file(Inode& file) {
  file.is_discarded_by_any_sync = instance_.storage.verifies_log;
  file.has_unverified_slots =
      config_.has_feature(TestFeature::kSegments) && !instance_.storage.verifies_log;
  file.observe_submitted_write = std::bind_front(&CommitChecker::observe_log_write, this, &file);
}

std::uint64_t CommitChecker::get_slot_generation(Lsn lsn) const {
  if (!config_.has_feature(TestFeature::kSegments)) return 0;
  const auto slot = SlotTable(instance_.shared).find_slot(config_.geometry.get_slot_number(lsn));
  return slot ? slot->generation : 0;
}

// An unpublished block is less than the log's length beyond the oldest one in flight.
Lsn CommitChecker::find_ring_lsn(std::uint64_t offset_bytes) const {
  const std::uint64_t block_count = config_.log_block_count;
  // A successor can write a durable batch again that waited for the witness or the standbys.
  const Lsn min_lsn = log_.oldest_in_flight_lsn.load();
  Lsn lsn = round_down(min_lsn, block_count) + offset_bytes / kBlockSizeBytes;
  if (lsn < min_lsn) lsn += block_count;
  return find_excluded_lsn(lsn).value_or(lsn);
}

void CommitChecker::check_ring_block(Lsn lsn, std::span<const std::byte> block) {
  // A stuck write can still reach this block, so only a repetition of that write is safe here.
  const std::optional<Lsn> excluded_lsn = find_excluded_lsn(lsn);
  const std::uint32_t checksum = compute_page_checksum(block);
  std::optional<std::uint32_t>& last_checksum = submitted_checksums_[lsn % config_.log_block_count];
  SIMULATION_REQUIRE(
      !excluded_lsn ||
          (excluded_lsn == lsn && (lsn >= log_.published_lsn.load() || last_checksum == checksum)),
      "a write of lsn={} changes the excluded log block of lsn={}", lsn, excluded_lsn.value_or(0));
  if (excluded_lsn) ++get_scheduler().counters["repeated writes of excluded blocks"];
  last_checksum = checksum;
}

void CommitChecker::observe_log_write(const Inode* file, std::uint64_t offset_bytes,
                                      std::span<const std::byte> bytes) {
  const ScopedAtomicSection section;
  if (config_.has_majority_commits()) return history_.record_packed_batches(bytes);
  Lsn lsn = 0;
  if (config_.has_feature(TestFeature::kSegments)) {
    const std::optional<DecodedBatch> batch = decode_batch_header(bytes);
    SIMULATION_REQUIRE(batch, "the wal_writer writes no batch at offset_bytes={}", offset_bytes);
    lsn = batch->header.lsn;
  } else {
    if (log_.write_errno.load() != 0) check_erasure();
    lsn = find_ring_lsn(offset_bytes);
  }
  const bool is_packed = config_.has_feature(TestFeature::kPackedLog);
  if (is_packed) history_.record_packed_batches(bytes);
  for (; !bytes.empty(); bytes = bytes.subspan(kBlockSizeBytes), ++lsn) {
    if (!config_.has_feature(TestFeature::kSegments))
      check_ring_block(lsn, bytes.first(kBlockSizeBytes));
    unpublished_blocks_[lsn] = {file,
                                offset_bytes,
                                get_slot_generation(lsn),
                                {bytes.begin(), bytes.begin() + kBlockSizeBytes}};
    offset_bytes += kBlockSizeBytes;
    if (!is_packed) history_.record_log_block(lsn, bytes.first(kBlockSizeBytes));
  }
  check_published_blocks();
}

std::optional<Lsn> CommitChecker::find_excluded_lsn(Lsn lsn) const {
  if (log_.write_errno.load() != 0) return std::nullopt;  // An erasure changes these blocks too.
  const std::uint64_t block_count = config_.log_block_count;
  for (const auto& [first_lsn, end_lsn] : log_.excluded_ranges.load()) {
    const Lsn excluded_lsn =
        first_lsn + (lsn + block_count - first_lsn % block_count) % block_count;
    if (excluded_lsn < end_lsn) return excluded_lsn;
  }
  return std::nullopt;
}

void CommitChecker::observe_witness_write(std::span<const std::byte> bytes) {
  std::shift_left(witness_write_times_.begin(), witness_write_times_.end(), 1);
  witness_write_times_.back() = get_time();
  check_recorded_blocks("host witness", load_record<HostWitnessRecord>(bytes).acknowledged_lsn);
}

void CommitChecker::check_published_blocks() {
  const auto end = unpublished_blocks_.lower_bound(log_.published_lsn.load());
  for (auto block = unpublished_blocks_.begin(); block != end;
       block = unpublished_blocks_.erase(block)) {
    const Lsn lsn = block->first;
    const auto& [file, offset_bytes, slot_generation, bytes] = block->second;
    if (slot_generation != get_slot_generation(lsn)) continue;
    const std::byte* stored_bytes = &file->get_contents()[offset_bytes];
    SIMULATION_REQUIRE(
        lsn < log_.tail_lsn.load() || std::memcmp(stored_bytes, bytes.data(), bytes.size()) == 0,
        "P1: the published log block at lsn={} is not on the disk", lsn);
  }
}

void CommitChecker::check_recorded_blocks(const char* record_name, Lsn end_lsn) const {
  const ScopedAtomicSection section;
  for (auto block = unpublished_blocks_.lower_bound(log_.published_lsn.load());
       block != unpublished_blocks_.end() && block->first < end_lsn; ++block) {
    const Lsn lsn = block->first;
    const auto& [file, offset_bytes, slot_generation, bytes] = block->second;
    if (slot_generation != get_slot_generation(lsn)) continue;
    SIMULATION_REQUIRE(file->read_durable_bytes(offset_bytes, bytes.size()) == bytes,
                       "a {} has lsn={}, but the log block at lsn={} is not durable", record_name,
                       end_lsn, lsn);
  }
}

void CommitChecker::check_publication() {
  const ScopedAtomicSection section;
  const std::uint64_t number = log_.published_batch_count.load();
  if (number == log_.recorded_batch_count.load()) return;
  const BatchRecord& batch = log_.batches->at(number % kMaxUnpublishedBatchCount);
  // The predecessor may have waited for the witness of this batch.
  const int pid = get_scheduler().get_current_process().pid;
  const bool is_first_batch = std::exchange(publisher_pid_, pid) != pid;
  if (is_empty_batch(instance_.shared, batch)) return;
  auto& counters = get_scheduler().counters;
  ++counters[fmt::format("batches: {}", get_commit_cycle_name(log_.commit_cycle.load()))];
  if (!commit_file_ || batch.lsn < unreported_failure_lsn_) return;
  const Lsn commit_lsn = read_commit_lsns().min_lsn;
  SIMULATION_REQUIRE(commit_lsn >= batch.next_lsn,
                     "lsn={} is acknowledged, but the durable commit record has lsn={}",
                     batch.next_lsn, commit_lsn);
  const bool has_own_sync = log_.commit_cycle.load() != CommitCycle::kSharedFlush;
  if (is_first_batch || config_.is_group_member || (has_own_sync && batch.lsn < failure_lsn_))
    return;
  const Lsn witness_lsn = read_witness_lsns().min_lsn;
  if (witness_lsn >= batch.next_lsn) return;
  SIMULATION_REQUIRE(may_witness_be_skipped(),
                     "lsn={} is acknowledged, but the durable host witness has lsn={}",
                     batch.next_lsn, witness_lsn);
  ++counters["batches without a durable witness"];
}

// The timeout starts again whenever the wal_writer learns that a write of the copy has ended. The
// last write can be in flight, and the time of a step can precede the one before it.
bool CommitChecker::may_witness_be_skipped() const {
  return log_.witness.health.load() == WitnessHealth::kFailing ||
         !disk_.entries.contains(kWitnessCopyPath) ||
         get_time() - witness_write_times_.front() >= kDocumentedWitnessTimeout;
}

// A start refuses a log that ends below either record.
void CommitChecker::check_erasure() const {
  ++get_scheduler().counters["erasures"];
  const Lsn first_lsn = log_.published_lsn.load();
  const Lsn commit_lsn = read_commit_lsns().max_lsn;
  const Lsn witness_lsn = read_witness_lsns().max_lsn;
  SIMULATION_REQUIRE(
      std::max(commit_lsn, witness_lsn) <= first_lsn,
      "the log is erased from lsn={}, with a commit record of lsn={} and a host witness of lsn={}",
      first_lsn, commit_lsn, witness_lsn);
}

CommitChecker::RecordedLsns CommitChecker::read_commit_lsns() const {
  const auto get_lsn = [this](std::span<const std::byte> slot) {
    const auto record = load_record<CommitRecord>(slot);
    return record.epoch == config_.start_epoch ? record.durable_lsn : 0;
  };
  RecordedLsns lsns;
  for (std::uint64_t offset_bytes = 0; commit_file_ && offset_bytes < kCommitFileSizeBytes;
       offset_bytes += kBlockSizeBytes) {
    const Lsn cached_lsn = get_lsn(commit_file_->get_contents().subspan(offset_bytes));
    const Lsn durable_lsn =
        get_lsn(commit_file_->read_durable_bytes(offset_bytes, sizeof(CommitRecord)));
    lsns.min_lsn = std::max(lsns.min_lsn, std::min(cached_lsn, durable_lsn));
    lsns.max_lsn = std::max({lsns.max_lsn, cached_lsn, durable_lsn});
  }
  return lsns;
}

CommitChecker::RecordedLsns CommitChecker::read_witness_lsns() const {
  RecordedLsns lsns{.min_lsn = UINT64_MAX};
  const auto add_record = [&](std::span<const std::byte> bytes) {
    const auto record = load_record<HostWitnessRecord>(bytes);
    const Lsn lsn = record.epoch == config_.start_epoch ? record.acknowledged_lsn : 0;
    lsns = {std::min(lsns.min_lsn, lsn), std::max(lsns.max_lsn, lsn)};
  };
  for (const auto* entries : {&disk_.entries, &disk_.durable_entries}) {
    if (const std::shared_ptr<Inode> copy = find_inode(*entries, kWitnessCopyPath)) {
      add_record(copy->get_contents());
      add_record(copy->read_durable_bytes(0, sizeof(HostWitnessRecord)));
    } else {
      lsns.min_lsn = 0;
    }
  }
  return lsns;
}

}  // namespace pagepool::simulation
