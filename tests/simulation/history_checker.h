#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "access/page_reader.h"
#include "layout/channel.h"

namespace pagepool::simulation {

inline constexpr std::uint32_t kPageSizeBytes = 4096;

// The workload numbers the pages of its two volumes consecutively.
using PageIndex = std::uint32_t;
using WriteId = std::uint64_t;

// Checks each completed operation for linearizability per page. Versions give the order: an
// operation must not see a version below one that any operation had seen before it started.
class HistoryChecker {
 public:
  // What was known about a page when an operation on it started.
  struct PageOperation {
    PageIndex page_index;
    Lsn minimum_version;
    Lsn removed_version;
    std::uint64_t removal_count;
    Lsn expected_version = kAnyVersion;
  };
  struct Write {
    std::vector<PageOperation> pages;
    std::optional<Lsn> first_version;  // Once acknowledged or read.
    bool is_void = false;              // Rejected, or absent after a recovery.
  };

  explicit HistoryChecker(std::uint32_t page_count) : pages_(page_count) {}

  static void fill_page(WriteId write_id, std::size_t position, std::span<std::byte> page);

  [[nodiscard]] PageOperation start_operation(PageIndex page_index) const;
  void finish_read(const PageOperation& read, const ReadResult& result,
                   std::span<const std::byte> page);

  WriteId start_write(std::vector<PageOperation> pages);
  [[nodiscard]] Write get_write(WriteId write_id) const { return writes_[write_id]; }
  void finish_write(WriteId write_id, const WriteResult& result);

  // A truncation or deletion of the pages from `first_index` on is requested, has completed, and
  // has been followed by an extension or creation.
  void start_removal(PageIndex first_index);
  void finish_removal(PageIndex first_index);
  void finish_restoration(PageIndex first_index);

  // Call these before and after reading every page while no write is in flight.
  void start_read_back();
  void finish_read_back();

  bool allows_io_errors = false;

 private:
  struct PageHistory {
    Lsn newest_version = kUnwrittenLsn;
    Lsn removed_version = kUnwrittenLsn;  // No version up to this one may be read again.
    std::uint64_t removal_count = 0;      // Odd while the page may not exist.
    std::map<Lsn, WriteId> versions;
    std::set<Lsn> confirmed_versions;  // Since the last removal.
  };

  [[nodiscard]] bool overlaps_removal(const PageOperation& operation) const;
  void check_error(const PageOperation& operation, ErrorCode code) const;
  void observe_version(const PageOperation& operation, Lsn version);
  void assign_versions(WriteId write_id, Lsn first_version);

  std::vector<PageHistory> pages_;
  std::vector<Write> writes_;
};

}  // namespace pagepool::simulation
