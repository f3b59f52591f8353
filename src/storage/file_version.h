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
//   1. writes the blocks after the second, and checks that the file is not outdated;
//   2. writes the second block with a guard version above the known version, and syncs it;
//   3. checks the first block again, and writes it with a higher version, marked as guarded;
//   4. checks that the guard version is still there, and syncs both files;
//   5. stores that version in the manifest, before the log or the catalog records the update.
// A file with a lower version than the manifest's is therefore outdated, after any crash. A copy
// that arrives during step 3 gets the new version but lacks its guard, so it is outdated too. A
// file of one block needs no guard, because step 3 replaces all of its records. A complete update
// leaves both versions equal, so the guard version counts if the first block is lost.
namespace pagepool {

// `first_blocks` are the first one or two blocks of the file. Returns their version, or
// `min_version` if it is damaged or was never written. Fails if the file is outdated.
Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<const std::byte> first_blocks);
// The same for the blocks on disk.
Result<std::uint64_t> check_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version);

// Checks the version on disk, and writes `first_blocks` with a higher one, which it returns. The
// caller holds the file's lock, and syncs it.
Result<std::uint64_t> raise_file_version(const File& checksums, VolumeId volume_id,
                                         std::uint64_t min_version,
                                         std::span<std::byte> first_blocks);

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
