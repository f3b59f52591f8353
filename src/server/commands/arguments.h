#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "pool/volume_table.h"

namespace pagepool {

// Parses an unsigned integer. An error names `parameter_name`.
Result<std::uint64_t> parse_number_argument(std::string_view parameter_name, std::string_view text);

Result<VolumeStatus> resolve_volume(VolumeTable& volumes, std::string_view name);

// Resolves VOLUME:PAGE_NUMBER to a page that exists.
Result<PageKey> resolve_key(VolumeTable& volumes, std::string_view key);

// Names a resolved page for an error message.
[[nodiscard]] std::string describe_page(const VolumeTable& volumes, PageKey key);

}  // namespace pagepool
