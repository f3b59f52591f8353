#include "recovery/adopted_versions.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/log.h"
#include "layout/instance_config.h"
#include "recovery/log_replacement.h"
#include "storage/file_version.h"
#include "storage/group_file.h"
#include "storage/log_file.h"
#include "storage/private_version_table.h"
#include "storage/volume_files.h"

namespace pagepool {
namespace {

// Stores no version, so that it needs no memory per page.
class AdoptedVolumeFinder final : public VersionTable {
 public:
  [[nodiscard]] PageVersion get_version(PageKey /*key*/) const override { return {}; }
  Status set_version(PageKey key, PageVersion version) override {
    if (version.lsn == kAdoptedLsn) volume_ids_.insert(key.volume_id);
    return {};
  }
  [[nodiscard]] const std::set<VolumeId>& get_volume_ids() const { return volume_ids_; }

 private:
  std::set<VolumeId> volume_ids_;
};

// Returns each id whose get_adopted_version() equals that of a lower one.
std::vector<VolumeId> list_colliding_ids(const std::set<VolumeId>& volume_ids) {
  std::vector<VolumeId> colliding_ids;
  std::set<Lsn> versions;
  for (const VolumeId id : volume_ids) {
    if (!versions.insert(get_adopted_version(id)).second) colliding_ids.push_back(id);
  }
  return colliding_ids;
}

Result<std::vector<VolumeId>> find_colliding_volumes(const StoppedInstance& instance) {
  const auto& [paths, manifest] = instance;
  PAGEPOOL_ASSIGN(const Catalog catalog,
                  Catalog::open_read_only(paths, manifest.instance.instance_id));
  std::vector<CatalogEntry> volumes = catalog.list_volumes();
  std::set<VolumeId> volume_ids;
  for (const CatalogEntry& volume : volumes) volume_ids.insert(volume.id);
  if (list_colliding_ids(volume_ids).empty()) return std::vector<VolumeId>();
  // The log may have deleted a volume. Otherwise recovery reports the missing file.
  std::erase_if(volumes, [&](const CatalogEntry& volume) {
    return !get_file_attributes(instance.paths.get_checksums_path(volume.id));
  });
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  AdoptedVolumeFinder finder;
  // The log may also have truncated one.
  PAGEPOOL_TRY(load_checksum_files(paths, volumes, manifest.tail_lsn, finder, pipeline,
                                   /*reports_damage=*/false));
  return list_colliding_ids(finder.get_volume_ids());
}

// Requires an empty log without runs, whose tail is above `new_lsn`.
Status replace_adopted_version(const DataPaths& paths, const CatalogEntry& volume, Lsn new_lsn,
                               Lsn checkpoint_lsn) {
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  PrivateVersionTable table;
  PAGEPOOL_ASSIGN(const auto unknown_pages,
                  load_checksum_files(paths, {&volume, 1}, checkpoint_lsn, table, pipeline));
  for (const VersionedPage& page : unknown_pages)
    PAGEPOOL_TRY(table.set_version(page.key, {kDamagedLsn}));
  const std::span<PageVersion> versions = table.get_versions(volume);
  for (PageVersion& version : versions) {
    if (version.lsn == kAdoptedLsn) version.lsn = new_lsn;
  }
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths, volume.id));
  return rewrite_checksum_blocks(paths, files.checksums, volume.id, 0, volume.page_count, versions);
}

}  // namespace

Status separate_adopted_versions(StoppedInstance& instance) {
  const DataPaths& paths = instance.paths;
  Manifest& manifest = instance.manifest;
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(paths));
  if (identity.header_tag.value != 0 || is_member) return {};
  PAGEPOOL_ASSIGN(const std::vector<VolumeId> volume_ids, find_colliding_volumes(instance));
  if (volume_ids.empty()) return {};

  log_info("assigning new versions to volume_count={} that an earlier release adopted",
           volume_ids.size());
  PAGEPOOL_TRY(upgrade_format(instance));
  PAGEPOOL_TRY(checkpoint_instance(instance));
  const Lsn checkpoint_lsn = manifest.tail_lsn;
  const std::uint64_t log_block_count = manifest.instance.log_block_count;
  // Lost deferred writes may have had the first LSNs.
  Lsn new_lsn = checkpoint_lsn + count_deferred_blocks(log_block_count);
  for (const Lsn end_lsn = new_lsn + volume_ids.size(); manifest.tail_lsn < end_lsn;) {
    PAGEPOOL_TRY(allocate_unlogged_version(
        instance, std::min(end_lsn - manifest.tail_lsn, log_block_count / 2)));
  }
  PAGEPOOL_ASSIGN(const Catalog catalog,
                  Catalog::open_read_only(paths, manifest.instance.instance_id));
  for (const VolumeId id : volume_ids) {
    if (const CatalogEntry* volume = catalog.find_volume(id))
      PAGEPOOL_TRY(replace_adopted_version(paths, *volume, new_lsn++, checkpoint_lsn));
  }
  return {};
}

}  // namespace pagepool
