#pragma once

#include <cstdint>
#include <vector>

#include "store/store_committer.h"

namespace pagepool {

// Recounts the live bytes of all segments, once. The stored counts lag, and a commit cannot lower
// one for a page whose leaf is unloaded. Commits go on meanwhile.
class LiveCounter {
 public:
  LiveCounter(const StoreContext& context, StoreCommitter& committer);

  // As Service::run_step(). Call it only when all leaves are loaded.
  Duration run_step();
  [[nodiscard]] bool is_finished() const { return next_key_ == kMapKeyEnd; }

 private:
  void count_record(RecordLocation location, std::int64_t sign);

  const StoreContext& context_;
  MapKey next_key_ = 0;
  std::vector<std::int64_t> live_bytes_;  // By segment, of the keys below `next_key_`.
};

}  // namespace pagepool
