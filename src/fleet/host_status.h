#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagepool {

struct CurvePoint {
  std::uint64_t pool_bytes = 0;
  double miss_ratio = 0;
};

// The fields of POOL.STATUS that fleet control uses.
struct HostStatus {
  // Above pool_bytes while the server has shrunk by itself, and is to grow back.
  [[nodiscard]] std::uint64_t get_requested_bytes() const {
    return std::max(pool_bytes, requested_pool_bytes);
  }

  std::string instance_id;
  std::uint64_t generation = 0;
  std::uint64_t durable_lsn = 0;
  std::uint64_t page_size_bytes = 0;
  std::uint64_t pool_bytes = 0;
  std::uint64_t min_pool_bytes = 0;
  std::uint64_t max_pool_bytes = 0;
  std::optional<std::uint64_t> resize_target_bytes;  // Set during a resize.
  std::string resize_request_id;
  std::uint64_t process_count = 0;
  std::uint64_t hit_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t dirty_bytes = 0;
  std::uint64_t available_memory_bytes = 0;
  double memory_pressure_percent = 0;
  std::uint64_t requested_pool_bytes = 0;  // These two are 0 before release 0.6.0.
  std::uint64_t memory_reserve_bytes = 0;
  std::vector<CurvePoint> miss_ratio_curve;  // In ascending order of pool_bytes; may be empty.

  std::string group;  // Empty without replication.
  std::string role;
  std::uint64_t term = 0;
  std::uint64_t member_count = 0;
  std::uint64_t in_sync_count = 0;
  std::string waiting_for;
};

Result<HostStatus> parse_host_status(const nlohmann::ordered_json& status);

// Returns a sentence if the host lost state between two consecutive replies: its instance id
// changed, or its generation or durable LSN went backwards.
[[nodiscard]] std::optional<std::string> detect_regression(const HostStatus& previous,
                                                           const HostStatus& current);

// The same for the replies of two primaries of one group, of which `current` was requested later.
[[nodiscard]] std::optional<std::string> detect_group_regression(const HostStatus& previous,
                                                                 const HostStatus& current);

}  // namespace pagepool
