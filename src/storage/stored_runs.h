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

  StoredRuns() = default;

  // Fails with kCorruption if a run is missing. Beside a server, it may just have been merged.
  static Result<StoredRuns> load(const DataPaths& paths, const Manifest& manifest);
  // Loads the runs that are newer than any lost index. find_image() omits their lost images.
  // With `allows_read_errors`, what cannot be read counts as lost.
  static Result<StoredRuns> load_remainder(const DataPaths& paths, const Manifest& manifest,
                                           bool allows_read_errors);

  // Drops what the sweep has merged according to `record`, a later one of the same epoch.
  void advance_sweep(const SpareRecord& record);

  // The versions in runs that the sweep has not passed take precedence over the checksum files.
  Status apply_versions(const Catalog& catalog, VersionTable& table) const;
  void apply_versions(const Catalog& catalog, PageKey first_key,
                      std::span<PageVersion> versions) const;

  // Returns the offset in get_file() of a version that is not in its volume file yet.
  [[nodiscard]] std::optional<std::uint64_t> find_image(PageKey key, Lsn lsn) const;

  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] const SharedFile& get_file() const { return file_; }
  // Of the oldest entry, or the log's tail if there is none.
  [[nodiscard]] Lsn get_first_lsn() const { return first_lsn_; }

 private:
  explicit StoredRuns(const Manifest& manifest)
      : record_(manifest.spare),
        page_size_bytes_(manifest.instance.page_size_bytes),
        first_lsn_(manifest.tail_lsn) {}

  Status open_images(const DataPaths& paths);
  // After a failure, the entries are the runs that are newer than the missing one.
  Status load_indexes(const DataPaths& paths);
  Status read_index_chain(const DataPaths& paths);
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
  Lsn first_lsn_ = 0;
  std::vector<Entry> entries_;  // Oldest first.
  TruncationSet truncations_;
  SharedFile file_;
  std::uint64_t file_size_bytes_ = 0;
};

}  // namespace pagepool
