#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "checkpoint/volume_file_writer.h"
#include "layout/shared_state.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "registry/waker.h"
#include "storage/catalog.h"
#include "storage/volume_files.h"

namespace pagepool {

// The checkpoint of volume records: it makes their effect durable in the volume files and then in
// the catalog, soon after they are logged and before the log's tail passes them. No call blocks.
// The methods that return an optional Status return nothing until they have a result; poll them.
class CatalogWriter {
 public:
  // The most checksum blocks of one volume that may await this writer.
  static constexpr std::uint32_t kMaxUnstoredBlockCount = 64;

  CatalogWriter(const SharedState& shared, Waker& waker, const DataPaths& paths,
                const VolumeFileWriter& checkpoint_writer);

  // Returns how long the checkpointer can sleep.
  Duration run_step();

  // Succeeds once the catalog has space for `volume_index` and no thread of a predecessor runs.
  [[nodiscard]] std::optional<Status> reserve_index(std::uint32_t volume_index,
                                                    bool may_use_reserve);
  [[nodiscard]] std::optional<Status> store_records_below(Lsn lsn);
  // Succeeds once a record that adds `blocks` to the volume keeps the backlog within its limits, or
  // the volume has no backlog.
  [[nodiscard]] std::optional<Status> limit_backlog(std::uint32_t volume_index,
                                                    ChecksumBlockRange blocks);

  // Adds the published record at `lsn` to the backlog. A successor can repeat it.
  void add_record(std::uint32_t volume_index, Lsn lsn, ChecksumBlockRange blocks);

  // Returns a volume that the checkpoint has open and must close.
  [[nodiscard]] std::optional<VolumeId> find_awaited_volume() const;

 private:
  struct FileUpdate {
    VolumeId volume_id;
    std::uint64_t file_version;
    LockedVolumeFiles files;
    AlignedBuffer first_blocks;
    std::uint64_t offset_bytes;
    AlignedBuffer later_blocks;
  };

  [[nodiscard]] bool has_records_below(Lsn lsn) const {
    return !backlog_.empty() && backlog_.begin()->first < lsn;
  }
  void start_task(std::function<Status()> function);
  Status collect_updates();
  Result<bool> collect_file_update(const VolumeRecord& record, ChecksumBlockRange blocks);
  Status write_files();
  void start_catalog_update();
  void finish_updates(const Status& result);
  void set_unstored_lsn(std::uint32_t volume_index, Lsn lsn);

  const SharedState& shared_;
  Waker& waker_;
  const DataPaths& paths_;
  const VolumeFileWriter& checkpoint_writer_;
  std::set<std::pair<Lsn, std::uint32_t>> backlog_;  // Each VolumeSlot::unstored_lsn and its index.
  Lsn required_lsn_ = 0;
  TimePoint due_time_;
  TimePoint retry_time_;
  std::optional<Error> error_;  // Of the last attempt, until the next one is allowed.
  VolumeId awaited_volume_id_ = 0;
  std::uint32_t reserved_index_count_ = 0;
  std::optional<std::uint32_t> requested_index_;
  bool may_use_reserve_ = false;  // For `requested_index_`.
  std::optional<Status> reservation_result_;
  BackgroundTask task_;

  // These belong to the task while one is pending. It reserves an index if `records_` is empty.
  std::optional<Catalog> catalog_;
  std::set<std::uint32_t> changed_indexes_;  // By add_record(), since `records_` were collected.
  std::vector<VolumeRecord> records_;
  std::vector<FileUpdate> file_updates_;
  Lsn collected_lsn_ = 0;  // `records_` include the operations on their volumes below it.
};

}  // namespace pagepool
