#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/fixed_string.h"
#include "bench/page_contents.h"
#include "bench/write_record.h"
#include "platform/file.h"

namespace pagepool::bench {

// The pages that a run reads and writes.
struct DataSet {
  FixedString<255> volume_name;
  std::uint64_t content_seed = 0;
  std::uint32_t page_size_bytes = 0;
  std::uint32_t page_count = 0;
};

enum class ViolationKind : std::uint8_t { kTorn, kStale, kMisplaced, kLost, kStatus };
inline constexpr std::array kViolationNames = {"torn", "stale", "misplaced", "lost", "status"};

struct Violation {
  ViolationKind kind;
  std::string message;
};

// Produces the pages to write and judges the pages that are read. Threads and children of fork()
// may use it concurrently.
class PageChecker {
 public:
  static Result<PageChecker> create(const DataSet& data_set, ContentKind content_kind,
                                    LogicalTime initial_time = 0);
  static Result<PageChecker> load_record(const std::string& path);
  Status save_record(const File& file) const;

  [[nodiscard]] const DataSet& get_data_set() const { return data_set_; }
  [[nodiscard]] ContentKind get_content_kind() const { return contents_.get_kind(); }
  [[nodiscard]] WriteRecord& get_record() { return record_; }

  // Fills `page`. Pass the result to WriteRecord::complete_write() once it is acknowledged.
  [[nodiscard]] PageLabel begin_write(std::uint32_t page_number, char* page);

  // `page` is empty for a null reply, which is equivalent to a page of zeros.
  [[nodiscard]] std::optional<Violation> check_read(std::uint32_t page_number,
                                                    const ReadTicket& ticket,
                                                    std::optional<std::string_view> page);

 private:
  PageChecker(const DataSet& data_set, ContentKind content_kind, WriteRecord record);

  DataSet data_set_;
  PageContents contents_;
  WriteRecord record_;
};

}  // namespace pagepool::bench
