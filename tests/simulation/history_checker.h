#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/result.h"
#include "layout/channel.h"

namespace pagepool::simulation {

inline constexpr std::uint32_t kPageSizeBytes = 4096;

using Page = std::array<std::byte, kPageSizeBytes>;
// The workload numbers the pages of its two volumes consecutively.
using PageIndex = std::uint32_t;
using WriteId = std::uint64_t;

// What was known about a page when an operation on it started. Each count is odd during its event.
struct PageOperation {
  PageIndex page_index;
  Lsn minimum_version;
  Lsn removed_version;
  std::uint64_t removal_count;
  std::uint64_t rename_count;
  std::uint64_t outage_count;
  Lsn ordered_version;
  Lsn expected_version = kAnyVersion;
};

// Checks each completed operation for linearizability per page. Versions give the order: an
// operation must not see a version below one that any operation had seen before it started. Most
// replies have no version, so the checker takes each write's from its position in the log.
class HistoryChecker {
 public:
  struct Write {
    std::vector<PageOperation> pages;
    std::vector<WriteId> dependencies;   // It may only take effect together with these.
    std::optional<Lsn> first_version;    // Once it is being written to the log.
    std::set<std::size_t> host_indexes;  // Whose logs it was written to.
    bool is_confirmed = false;           // Acknowledged or read.
    bool is_void = false;                // Rejected, or absent after a recovery.
    bool is_rejected = false;
    bool is_lost = false;  // Beyond a recovered log's end, so a library call may submit it again.
  };

  explicit HistoryChecker(std::uint32_t page_count) : pages_(page_count) {}

  [[nodiscard]] static Page make_page(WriteId write_id, std::size_t position);

  void record_recovery(Lsn end_lsn);
  // Call it for each block of each log write.
  void record_log_block(Lsn lsn, std::span<const std::byte> block);
  // The same for a whole write to a packed log.
  void record_packed_batches(std::span<const std::byte> blocks);

  [[nodiscard]] PageOperation start_operation(PageIndex page_index) const;
  // Returns the version of `page`, which must equal the one that the reply has.
  Lsn finish_read(const PageOperation& read, std::span<const std::byte> page,
                  std::optional<Lsn> reported_version = std::nullopt);
  // Requires that a request for `pages` had a reason to fail in this way.
  void check_error(std::span<const PageOperation> pages, const Error& error) const;

  // Returns the write that the page is from, which may still be lost.
  std::optional<WriteId> finish_deferred_read(const PageOperation& read,
                                              std::span<const std::byte> page, Lsn version);
  // Whether ordered writes can have been discarded since get_outage_count() was `outage_count`.
  [[nodiscard]] bool may_have_lost_writes(std::uint64_t outage_count) const;

  WriteId start_write(std::vector<PageOperation> pages, std::vector<WriteId> dependencies = {});
  // A client has seen that the write is ordered. Later reads must return it, unless it is lost.
  // A read shows that only for its own page, since a durable write appears page by page.
  void order_write(WriteId write_id, Lsn first_version, std::optional<Lsn> read_version = {});
  [[nodiscard]] const Write& get_write(WriteId write_id) const { return writes_[write_id]; }
  // `reported_versions` is empty, or has one element per page.
  void acknowledge_write(WriteId write_id, std::span<const Lsn> reported_versions = {});
  // The error of a transaction can also concern its `reads`.
  void fail_write(WriteId write_id, const Error& error, std::vector<PageOperation> reads = {});
  // For a failure that the caller has checked. The write must never take effect.
  void reject_write(WriteId write_id);
  // Unless the write has been logged, it must never take effect. Another member may still log it.
  void fence_write(WriteId write_id) {
    writes_[write_id].is_void |= !writes_[write_id].first_version && !allows_failover;
  }

  // A truncation or deletion of the pages from `first_index` on is requested, has completed, and
  // has been followed by an extension or creation.
  void start_removal(PageIndex first_index);
  void finish_removal(PageIndex first_index);
  void finish_restoration(PageIndex first_index);
  [[nodiscard]] bool overlaps_removal(const PageOperation& operation) const;

  // While it is set, the pages from `first_index` on may have another volume name.
  void set_renaming(PageIndex first_index, bool is_renaming);

  // An outage lasts from the end of one start until the next finish_read_back().
  void start_outage() { outage_count_ |= 1; }
  [[nodiscard]] std::uint64_t get_outage_count() const { return outage_count_; }
  [[nodiscard]] bool is_in_outage() const { return outage_count_ % 2 == 1; }

  // Call these before and after reading every page while no write is in flight.
  void start_read_back();
  void finish_read_back();

  bool allows_io_errors = false;
  bool allows_failover = false;
  std::size_t min_copy_count = 2;  // Of a group.

 private:
  struct PageHistory {
    Lsn newest_version = kUnwrittenLsn;
    Lsn ordered_version = kUnwrittenLsn;  // Since the last outage.
    Lsn removed_version = kUnwrittenLsn;  // No version up to this one may be read again.
    std::uint64_t removal_count = 0;
    std::uint64_t rename_count = 0;
    std::set<Lsn> logged_versions;
    std::map<Lsn, WriteId> versions;   // Of the confirmed writes.
    std::set<Lsn> confirmed_versions;  // Since the last removal.
  };

  // Returns the write and the position in it, or nothing for an unwritten page.
  [[nodiscard]] std::optional<std::pair<WriteId, std::size_t>> identify_page(
      const PageOperation& read, std::span<const std::byte> page) const;
  void record_logged_page(Lsn lsn, WriteId write_id, std::size_t position);
  void check_read_order(const PageOperation& read, Lsn version) const;
  void observe_version(const PageOperation& operation, Lsn version);
  Lsn confirm_write(WriteId write_id);
  void check_conflict(WriteId write_id, const std::string& message);

  std::vector<PageHistory> pages_;
  std::deque<Write> writes_;
  std::map<Lsn, WriteId> ordered_versions_;
  // The write and the position in it, by checksum and page number. Only for a packed log.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::pair<WriteId, std::size_t>> page_sources_;
  std::uint64_t outage_count_ = 1;
};

}  // namespace pagepool::simulation
