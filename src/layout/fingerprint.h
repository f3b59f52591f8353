#pragma once

#include <cstdint>

#include "base/result.h"

namespace pagepool {

// Increment when the meaning of a shared field changes and its declaration does not.
inline constexpr std::uint32_t kLayoutRevision = 1;

// Identifies this build's shared-memory layout: the sources that cmake/layout_hash.cmake hashes,
// and the sizes that the compiler gave them.
[[nodiscard]] std::uint32_t get_layout_fingerprint();

// Fails with kUnsupportedVersion unless the fingerprints are equal.
Status check_layout_fingerprints(std::uint32_t server_fingerprint,
                                 std::uint32_t library_fingerprint);

}  // namespace pagepool
