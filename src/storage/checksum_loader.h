#pragma once

#include <span>
#include <vector>

#include "storage/catalog.h"
#include "storage/io_pipeline.h"

namespace pagepool {

// The newest known version of each page; initially every page is unwritten.
class VersionTable {
 public:
  virtual ~VersionTable() = default;

  [[nodiscard]] virtual PageVersion get_version(PageKey key) const = 0;
  virtual Status set_version(PageKey key, PageVersion version) = 0;
};

struct VersionedPage {
  PageKey key;
  PageVersion version;
};

// Loads the checksum files of `volumes` into `table`. A missing or invalid record is kDamagedLsn.
// Records at or above `tail_lsn` have an arbitrary checksum: they are returned and not stored.
Result<std::vector<VersionedPage>> load_checksum_files(const DataPaths& paths,
                                                       std::span<const CatalogEntry> volumes,
                                                       Lsn tail_lsn, VersionTable& table,
                                                       IoPipeline& pipeline,
                                                       bool reports_damage = true);

}  // namespace pagepool
