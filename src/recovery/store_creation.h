#pragma once

#include <span>
#include <string>

#include "storage/catalog.h"
#include "storage/manifest.h"

namespace pagepool {

// Returns the `log_block_count` of an instance with segments for a --wal-size of `block_count`.
[[nodiscard]] std::uint64_t round_log_block_count(const StoreGeometry& geometry,
                                                  std::uint64_t block_count);

// Whether an instance that is created with a --wal-size of `size_bytes` gets the log of `manifest`.
[[nodiscard]] bool is_same_log_size(const Manifest& manifest,
                                    std::optional<std::uint64_t> size_bytes);

// Allocates the segments that `volumes` need. `has_log_file` means that the slots are not among
// them.
Status allocate_store_shares(const DataPaths& paths, const Manifest& manifest, bool has_log_file,
                             std::span<const CatalogEntry> volumes);

// Writes the segments of a new instance with the empty `volumes`, and its first root into the
// manifest at `manifest_path`. With --wal-dir, it replaces the staged log.
Status create_store(const DataPaths& paths, const Manifest& manifest,
                    std::span<const CatalogEntry> volumes, const std::string& manifest_path);

}  // namespace pagepool
