#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

struct VolumeInfo {
  VolumeId id = 0;
  std::uint32_t page_count = 0;
  std::string name;
};

// Returns kOk, kNotFound if the volume does not exist, or kOutOfRange.
[[nodiscard]] inline ErrorCode check_page_key(const SharedState& shared, PageKey key) {
  const std::uint32_t index = get_volume_index(key.volume_id);
  if (key.volume_id == 0 || index >= shared.get_used_volumes().size()) return ErrorCode::kNotFound;
  const VolumeStatus status = shared.volumes[index].status.load();
  if (status.id != key.volume_id) return ErrorCode::kNotFound;
  return key.page_number < status.page_count ? ErrorCode::kOk : ErrorCode::kOutOfRange;
}

// Requires that the volume of `key` exists or has existed.
[[nodiscard]] inline std::uint64_t load_truncation_count(const SharedState& shared, PageKey key) {
  return shared.volumes[get_volume_index(key.volume_id)].truncation_count.load();
}

// kUnwrittenLsn is the one version that a page can have twice: a truncation and an extension
// restore it. Returns whether that may have happened since `condition` was recorded. Call it after
// finding that the page exists and has the condition's version.
[[nodiscard]] bool may_version_have_recurred(const SharedState& shared,
                                             const PageCondition& condition);

[[nodiscard]] inline std::uint64_t count_volume_pages(const SharedState& shared) {
  std::uint64_t page_count = 0;
  for (const VolumeSlot& slot : shared.get_used_volumes())
    page_count += slot.status.load().page_count;
  return page_count;
}

// Returns the cause of an error of check_page_key(), as a clause.
[[nodiscard]] inline const char* describe_key_error(ErrorCode code) {
  return code == ErrorCode::kNotFound ? "the volume does not exist"
                                      : "the page is past the end of the volume";
}

// The names and sizes of the volumes, for one thread. It needs no slot and no step.
class VolumeTable {
 public:
  explicit VolumeTable(const SharedState& shared) : shared_(shared) {}

  [[nodiscard]] std::optional<VolumeStatus> find_volume(std::string_view name);
  [[nodiscard]] std::optional<VolumeInfo> get_volume(VolumeId volume_id) const;
  // Returns the volumes whose index is in [first_index, end_index).
  [[nodiscard]] std::vector<VolumeInfo> list_volumes(std::uint32_t first_index = 0,
                                                     std::uint32_t end_index = UINT32_MAX) const;

  // Returns the state of the last volume with `index`. It is inconsistent during publish_record().
  [[nodiscard]] VolumeRecord load_record(std::uint32_t index) const;

  // For recovery and the wal_writer. All can be repeated after a kill.
  void publish_record(const VolumeRecord& record, WalWriterView view = {});
  void publish_volume(const VolumeInfo& volume, WalWriterView view = {});
  void remove_volume(VolumeId volume_id, WalWriterView view = {});

 private:
  struct Snapshot {
    VolumeInfo volume;
    std::uint32_t name_version;
  };
  struct CachedName {
    VolumeId volume_id;
    std::uint32_t name_version;
  };

  [[nodiscard]] Snapshot read_slot(std::uint32_t index) const;
  [[nodiscard]] std::optional<VolumeStatus> match_slot(std::uint32_t index, std::string_view name);
  [[nodiscard]] VolumeNameBucket& get_bucket(std::uint32_t hash) const;
  void add_name_hint(std::uint32_t index, std::uint32_t hash);

  const SharedState& shared_;
  std::map<std::string, CachedName, std::less<>> cached_names_;
};

}  // namespace pagepool
