#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "layout/shared_state.h"

// The transitions of the ChunkTable.

namespace pagepool {

[[nodiscard]] SegmentInfo get_chunk_segment(const SharedState& shared, std::uint32_t chunk_index);

// For the supervisor, whose addresses for the largest pool are `pool_range`. Attaches, creates or
// detaches chunks until it holds `chunk_count`. After a failure it holds the same ones as before.
Status hold_chunks(const SharedState& shared, std::span<std::byte> pool_range,
                   std::uint32_t chunk_count, SupervisorView view = {});

// For the supervisor. Calls hold_chunks() if the coordinator has made a new request.
void answer_chunk_request(const SharedState& shared, std::span<std::byte> pool_range,
                          SupervisorView view = {});

// For the coordinator. Asks the supervisor to hold exactly the chunks of `extent_count` extents,
// unless it does or has been asked to.
void request_chunks(const SharedState& shared, std::uint32_t extent_count,
                    CoordinatorView view = {});

// Returns the outcome of the last request_chunks(), once the supervisor has answered.
[[nodiscard]] std::optional<Status> poll_chunk_request(const SharedState& shared);

}  // namespace pagepool
