#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "storage/checksum_loader.h"

namespace pagepool {

// Page versions in process memory, 16 bytes per page, for tools that run without a pool.
class PrivateVersionTable final : public VersionTable {
 public:
  [[nodiscard]] PageVersion get_version(PageKey key) const override {
    const auto volume = volumes_.find(key.volume_id);
    if (volume == volumes_.end() || key.page_number >= volume->second.size()) return {};
    return volume->second[key.page_number];
  }

  Status set_version(PageKey key, PageVersion version) override {
    std::vector<PageVersion>& versions = volumes_[key.volume_id];
    if (key.page_number >= versions.size()) versions.resize(std::size_t{key.page_number} + 1);
    versions[key.page_number] = version;
    return {};
  }

  // Returns one element per page of `volume`, valid until the next change.
  [[nodiscard]] std::span<PageVersion> get_versions(const CatalogEntry& volume) {
    std::vector<PageVersion>& versions = volumes_[volume.id];
    versions.resize(volume.page_count);
    return versions;
  }

  // Makes the pages from `page_count` on unwritten.
  void truncate_volume(VolumeId volume_id, std::uint32_t page_count) {
    std::vector<PageVersion>& versions = volumes_[volume_id];
    if (page_count < versions.size()) versions.resize(page_count);
    if (versions.empty()) volumes_.erase(volume_id);
  }

 private:
  std::map<VolumeId, std::vector<PageVersion>> volumes_;
};

}  // namespace pagepool
