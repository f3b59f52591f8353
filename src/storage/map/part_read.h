#pragma once

#include <memory>
#include <vector>

#include "storage/map/part_index.h"
#include "storage/map/store_reader.h"

namespace pagepool {

// The asynchronous read of one part of any table.
template <typename Entry>
class PartRead {
 public:
  PartRead(StoreReader& reader, const StoreRoot& root, const Part& part) : part_(part) {
    const auto decode = [part, entries = entries_](const auto& buffer) {
      const auto decoded = decode_part<Entry>(part, buffer->get_bytes());
      if (decoded) entries->assign(decoded->begin(), decoded->end());
      return decoded.has_value();
    };
    outcome_ = part.reference.entry_count == 0
                   ? std::make_shared<const std::optional<Status>>(Status())
                   : reader.start_read(part.reference.address, part.reference.get_size_bytes(),
                                       StoreReader::Copies::kMirrored, root.index_address, decode);
  }

  [[nodiscard]] const Part& get_part() const { return part_; }
  [[nodiscard]] bool has_ended() const { return outcome_->has_value(); }
  // The remaining functions require has_ended().
  [[nodiscard]] const Status& get_status() const { return **outcome_; }
  [[nodiscard]] bool is_damaged() const {
    return !get_status() && get_status().error().code == ErrorCode::kCorruption;
  }
  [[nodiscard]] std::span<const Entry> get_entries() const { return *entries_; }

 private:
  Part part_;
  std::shared_ptr<std::vector<Entry>> entries_ = std::make_shared<std::vector<Entry>>();
  ReadOutcome outcome_;
};

}  // namespace pagepool
