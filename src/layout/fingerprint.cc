#include "layout/fingerprint.h"

#include <array>

#include "base/checksum.h"
#include "layout/shared_state.h"

namespace pagepool {

std::uint32_t get_layout_fingerprint() {
  const std::array<std::uint64_t, 4> values = {PAGEPOOL_LAYOUT_SOURCE_HASH, kLayoutRevision,
                                               sizeof(ControlHeader),
                                               SharedState::compute_size({})};
  return compute_crc32c(std::as_bytes(std::span(values)));
}

Status check_layout_fingerprints(std::uint32_t server_fingerprint,
                                 std::uint32_t library_fingerprint) {
  if (server_fingerprint == library_fingerprint) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the server has shared-memory layout {:08x}, but the library has layout "
                    "{:08x}; use the libpagepool that was built with the server",
                    server_fingerprint, library_fingerprint);
}

}  // namespace pagepool
