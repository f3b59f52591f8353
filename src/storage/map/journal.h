#pragma once

#include <cstdint>
#include <deque>

#include "storage/map/journal_record.h"

namespace pagepool {

// The journal's records in memory, oldest first.
class Journal {
 public:
  [[nodiscard]] const std::deque<JournalRecord>& get_records() const { return records_; }

  void append_record(JournalRecord record);
  void drop_records_through(std::uint64_t sequence);

 private:
  std::deque<JournalRecord> records_;
};

}  // namespace pagepool
