#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/catalog.h"
#include "storage/checksum_loader.h"
#include "storage/manifest.h"
#include "storage/run_index.h"

namespace pagepool {

// The sorted runs that one manifest names, as read from disk. By default there are none.
class StoredRuns {
 public:
  struct Entry {
    RunIndex index;
    RunIndexLocation location;
  };

  // Fails with kCorruption if a run is missing. Beside a server, it may just have been merged.
  static Result<StoredRuns> load(const DataPaths& paths, const Manifest& manifest);

  // The versions in runs that the sweep has not passed take precedence over the checksum files.
  Status apply_versions(const Catalog& catalog, VersionTable& table) const;
  void apply_versions(const Catalog& catalog, PageKey first_key,
                      std::span<PageVersion> versions) const;

  // Returns the offset in get_file() of a version that is not in its volume file yet.
  [[nodiscard]] std::optional<std::uint64_t> find_image(PageKey key, Lsn lsn) const;

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] const SharedFile& get_file() const { return file_; }

 private:
  [[nodiscard]] bool is_merged(const RunIndex& index, PageKey key) const {
    return has_swept_keys(index.start_position, record_.sweep_position, get_sweep_key(key),
                          get_sweep_key(key));
  }
  // Whether `page` is neither merged nor void.
  [[nodiscard]] bool is_effective(const Catalog& catalog, const RunIndex& index,
                                  const RunPage& page) const;
  [[nodiscard]] std::uint64_t get_image_offset(const RunIndex& index,
                                               std::size_t image_index) const;

  SpareRecord record_;
  std::uint32_t page_size_bytes_ = 0;
  std::vector<Entry> entries_;  // Oldest first.
  TruncationSet truncations_;
  SharedFile file_;
};

}  // namespace pagepool
