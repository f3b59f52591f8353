#pragma once

#include <memory>
#include <vector>

#include "platform/io_engine.h"

namespace pagepool {

// The I/O engines of one PageFetcher. The first has room for all reads unless many are stuck. The
// others are created for the excess, and are polled because callers watch only one descriptor.
class ReadEngines {
 public:
  // Linux AIO rounds a reservation of half of this up to at least this.
  static constexpr std::uint32_t kQueueDepth = 64;

  ReadEngines(IoBackend backend, EngineOwner owner) : backend_(backend), owner_(owner) {}

  // Creates or replaces the first engine, which must have no request in flight.
  Status create_first_engine();
  // Waits for the requests in flight.
  void destroy_engines() { engines_.clear(); }

  // Returns an engine for exactly one more request. The first engine must exist.
  [[nodiscard]] IoEngine& acquire_engine();

  void submit_requests();
  // Replaces the contents of `completions`, which needs capacity for all requests in flight.
  void reap_completions(std::vector<IoCompletion>& completions);

  [[nodiscard]] int get_descriptor() const {
    return engines_.empty() ? -1 : engines_.front().engine->get_descriptor();
  }
  // Discards the requests that have ended, and returns whether none is left.
  [[nodiscard]] bool drain_requests();
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool has_local_completions() const;
  // Whether a request can end without making get_descriptor() readable.
  [[nodiscard]] bool needs_polling() const;

 private:
  struct Entry {
    std::unique_ptr<IoEngine> engine;
    std::uint32_t request_count = 0;
    std::vector<IoCompletion> completions;
  };

  [[nodiscard]] Result<Entry> create_entry() const;
  bool try_add_engine();

  IoBackend backend_;
  EngineOwner owner_;
  std::vector<Entry> engines_;
};

}  // namespace pagepool
