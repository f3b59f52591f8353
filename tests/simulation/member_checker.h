#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "simulation/disk.h"
#include "storage/member_record.h"
#include "supervisor/instance.h"

namespace pagepool::simulation {

// Compares what one start of a member with majority commits tells its replicator with what a power
// loss would leave on its disk, and with what the earlier starts on its host have told theirs. The
// group would lose a write to most errors in those only after two more faults.
class MemberChecker {
 public:
  // It observes the current host's disk until the next one is created.
  explicit MemberChecker(const RunningInstance& instance);
  MemberChecker(const MemberChecker&) = delete;
  MemberChecker& operator=(const MemberChecker&) = delete;
  ~MemberChecker() = default;

 private:
  struct HostHistory;

  void check_start();
  void check_stored_state();
  void check_publication();
  void observe_log_write(std::uint64_t offset_bytes, std::span<const std::byte> bytes);
  void check_record_write(const char* file_name, const Inode* file, std::uint64_t offset_bytes,
                          std::span<const std::byte> bytes);
  void check_log_is_durable(const char* claim, Lsn end_lsn) const;
  [[nodiscard]] std::optional<FoundMemberRecord> read_durable_record(
      const Inode& file, std::optional<std::uint64_t> torn_offset_bytes = std::nullopt) const;
  [[nodiscard]] std::vector<std::pair<const char*, const Inode*>> list_record_files() const;

  const InstanceConfig& config_;
  LogState& log_;
  MemberState& member_;
  Disk& disk_ = get_disk();
  HostHistory& host_;
  std::shared_ptr<Inode> log_file_;  // Null with segments.
  std::shared_ptr<Inode> commit_file_;
  std::map<Lsn, std::pair<std::uint64_t, std::vector<std::byte>>>
      unconfirmed_batches_;  // With offsets.
  std::uint64_t stored_sequence_;
  // Records are not read back, so a failed sync of another file can lose those up to this one.
  std::uint64_t failure_sequence_ = 0;
  std::uint64_t unreported_failure_sequence_ = 0;
};

}  // namespace pagepool::simulation
