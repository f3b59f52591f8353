#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "layout/group_state.h"

namespace pagepool {

struct StoredValue {
  std::uint64_t revision = 0;  // 0 if the key does not exist.
  std::string text;
  // The server that answered has run for at least this long. A restore restarts every server.
  Duration server_uptime{};
  StoreServer server{};
  std::uint64_t write_count = 0;  // Since the key's creation.
};

// A replacement that never applies, but that an etcd which accepts no changes refuses.
[[nodiscard]] inline StoredValue make_write_probe() { return {INT64_MAX, ""}; }

// One linearizable key: that of the group in etcd. No call blocks.
class ConfigurationStore {
 public:
  virtual ~ConfigurationStore() = default;

  // Reads the key. With `replacement`, it first stores that text if the key has that revision.
  // It only reads if the server may have been restored since the last reply. The result of the
  // previous request must have been taken.
  virtual void start_request(const std::optional<StoredValue>& replacement) = 0;

  // Returns the key's value after the request, once, within a bounded time. After an error, the
  // replacement may have been stored or may be stored at any later time.
  [[nodiscard]] virtual std::optional<Result<StoredValue>> take_result() = 0;
};

}  // namespace pagepool
