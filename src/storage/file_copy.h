#pragma once

#include <functional>
#include <string>

#include "platform/file.h"

namespace pagepool {

// Fills `bytes` with the contents at `offset_bytes`, which is a multiple of 1 MiB.
using ContentReader = std::function<Status(std::uint64_t offset_bytes, std::span<std::byte> bytes)>;

// Makes `path` a new durable file, in one rename.
Status install_file(const std::string& path, std::uint64_t size_bytes, unsigned permissions,
                    const ContentReader& read_contents);

// The same for a copy of `source`, which may have no name.
Status install_file_copy(const File& source, const std::string& path, unsigned permissions = 0600);

}  // namespace pagepool
