#pragma once

#include <optional>
#include <string>

#include "layout/connection_table.h"
#include "layout/shared_state.h"

namespace pagepool {

// The replies to POOL.STATUS, INFO and POOL.PROCESSES.
[[nodiscard]] std::string format_status_json(const SharedState& shared,
                                             const ConnectionTable& connections);
[[nodiscard]] std::string format_status_info(const SharedState& shared,
                                             const ConnectionTable& connections, bool is_primary);
[[nodiscard]] std::string format_processes_json(const SharedState& shared,
                                                const ConnectionTable& connections);

// Builds the reply to VOLUME.LIST in slices, because 100,000 volumes take up to 200 ms.
class VolumeListFormatter {
 public:
  // Returns the reply after its last slice. The next call then starts a new one.
  [[nodiscard]] std::optional<std::string> format_slice(const SharedState& shared);

 private:
  std::string text_ = "[";
  std::uint32_t next_index_ = 0;
};

}  // namespace pagepool
