#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "storage/catalog.h"
#include "storage/checksum_file.h"
#include "storage/io_pipeline.h"

// An older copy of a volume's two files matches its own checksums. So the first block of the
// checksum file has a file version, which every update of that file raises. An update
//   1. writes the other blocks, and checks that the first one still has the known version;
//   2. writes the first block with a higher version, and syncs both files;
//   3. stores that version in the manifest, before the log or the catalog records the update.
// A file with a lower version than the manifest's is therefore outdated, after any crash.
namespace pagepool {

// Returns the version in `first_block`, or `min_version` if it is damaged or was never written.
// Fails if the version is lower.
Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<const std::byte> first_block);
// The same for the block on disk.
Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version);

// Checks the version on disk, and writes `first_block` with a higher one, which it returns. The
// caller holds the file's lock, and syncs it.
Result<std::uint64_t> raise_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<std::byte> first_block);

// write_checksum_blocks() as a whole update of a stopped instance. The file may be outdated.
Status rewrite_checksum_blocks(const DataPaths& paths, const File& checksums, VolumeId volume_id,
                               std::uint32_t first_block_index, std::uint32_t page_count,
                               std::span<const PageVersion> versions);

// `volumes` are those of Catalog::list_stored_volumes(). Both can run beside a server.
Result<std::vector<CatalogEntry>> find_outdated_volumes(const DataPaths& paths,
                                                        std::span<const CatalogEntry> volumes,
                                                        IoPipeline& pipeline);
Status check_file_versions(const DataPaths& paths, std::span<const CatalogEntry> volumes,
                           IoPipeline& pipeline);

}  // namespace pagepool
