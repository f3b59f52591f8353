#include "latency/slow_log.h"

#include <algorithm>
#include <cstddef>
#include <functional>
#include <type_traits>

#include "base/checksum.h"

namespace pagepool {
namespace {

static_assert(std::has_unique_object_representations_v<SlowRequest>);

std::uint32_t compute_entry_checksum(const SlowRequest& request) {
  return compute_crc32c(
      std::as_bytes(std::span(&request, 1)).first(offsetof(SlowRequest, checksum)));
}

}  // namespace

void append_slow_request(LatencyState& state, Duration threshold, SlowRequest request) {
  state.slow_request_counts[static_cast<std::size_t>(request.cause)].fetch_add(1);
  request.id = state.last_slow_request_id.fetch_add(1) + 1;
  request.checksum = compute_entry_checksum(request);
  std::size_t ring_index = 0;
  for (; ring_index + 1 < state.slow_requests.size() && request.duration >= 10 * threshold;
       ++ring_index) {
    threshold *= 10;
  }
  SlowRequestRing& ring = state.slow_requests[ring_index];
  copy_shared_bytes(&ring.entries[ring.next_position.fetch_add(1) % ring.entries.size()], &request,
                    sizeof(request));
}

std::vector<SlowRequest> list_slow_requests(const LatencyState& state) {
  const std::uint64_t last_hidden_id = state.last_hidden_id.load();
  std::vector<SlowRequest> requests;
  for (const SlowRequestRing& ring : state.slow_requests) {
    for (const SlowRequest& entry : ring.entries) {
      SlowRequest request;
      copy_shared_bytes(&request, &entry, sizeof(request));
      if (request.id > last_hidden_id && request.checksum == compute_entry_checksum(request)) {
        requests.push_back(request);
      }
    }
  }
  std::ranges::sort(requests, std::greater(), &SlowRequest::id);
  return requests;
}

void reset_slow_log(LatencyState& state) {
  state.last_hidden_id.store_maximum(state.last_slow_request_id.load());
}

}  // namespace pagepool
