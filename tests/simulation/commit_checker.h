#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "simulation/disk.h"
#include "simulation/history_checker.h"
#include "supervisor/instance.h"

namespace pagepool::simulation {

// Compares the log, the commit file and the copy of the host witness with the progress of one
// start. A client would notice most errors in them only after a second fault.
class CommitChecker {
 public:
  // It observes the current host's disk until the next one is created.
  CommitChecker(const RunningInstance& instance, HistoryChecker& history);
  CommitChecker(const CommitChecker&) = delete;
  CommitChecker& operator=(const CommitChecker&) = delete;
  ~CommitChecker() = default;

 private:
  // The LSNs that a start can find, depending on what a power loss keeps.
  struct RecordedLsns {
    Lsn min_lsn = 0;
    Lsn max_lsn = 0;
  };

  struct LogBlock {
    const Inode* file;
    std::uint64_t offset_bytes;
    std::uint64_t slot_generation;  // 0 in a ring.
    std::vector<std::byte> bytes;
  };

  void observe_store_file(Inode& file);
  void observe_log_file(Inode& file);
  void observe_log_write(const Inode* file, std::uint64_t offset_bytes,
                         std::span<const std::byte> bytes);
  [[nodiscard]] Lsn find_ring_lsn(std::uint64_t offset_bytes) const;
  [[nodiscard]] std::uint64_t get_slot_generation(Lsn lsn) const;
  void check_ring_block(Lsn lsn, std::span<const std::byte> block);
  // Returns the LSN of an excluded range that has the same block as `lsn`.
  [[nodiscard]] std::optional<Lsn> find_excluded_lsn(Lsn lsn) const;
  void observe_witness_write(std::span<const std::byte> bytes);
  void check_published_blocks();
  void check_recorded_blocks(const char* record_name, Lsn end_lsn) const;
  void check_publication();
  void check_erasure() const;
  [[nodiscard]] bool may_witness_be_skipped() const;
  [[nodiscard]] RecordedLsns read_commit_lsns() const;
  [[nodiscard]] RecordedLsns read_witness_lsns() const;

  const RunningInstance& instance_;
  const InstanceConfig& config_ = instance_.shared.get_config();
  LogState& log_ = instance_.shared.header->log;
  HistoryChecker& history_;
  Disk& disk_ = get_disk();
  std::shared_ptr<Inode> log_file_;
  std::shared_ptr<Inode> commit_file_;          // Null if no write waits for it.
  std::map<Lsn, LogBlock> unpublished_blocks_;  // Of the log, at the last check.
  std::map<std::uint64_t, std::optional<std::uint32_t>> submitted_checksums_;  // By block index.
  std::array<TimePoint, 3> witness_write_times_{};  // The oldest one is first.
  // Records are not read back, so an unreported failure of a sync can lose those up to this LSN.
  Lsn unreported_failure_lsn_ = 0;
  Lsn failure_lsn_ = 0;  // Of any sync. A witness with its own sync learns of no other failure.
  int publisher_pid_ = 0;
};

}  // namespace pagepool::simulation
