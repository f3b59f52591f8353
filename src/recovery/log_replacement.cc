#include "recovery/log_replacement.h"

#include <algorithm>
#include <filesystem>

#include "base/failpoint.h"
#include "base/log.h"
#include "layout/instance_config.h"
#include "platform/confined_path.h"
#include "platform/file_extents.h"
#include "recovery/directory_copy.h"
#include "recovery/member_recovery.h"
#include "recovery/staged_log.h"
#include "recovery/start_history.h"
#include "recovery/version_recovery.h"
#include "storage/durable_file.h"
#include "storage/file_version.h"
#include "storage/log_file.h"
#include "storage/private_version_table.h"
#include "storage/term_history.h"
#include "storage/volume_reader.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

// An interrupted start may have left the old log one epoch ahead.
constexpr std::uint64_t kReplacementEpochIncrement = 2;

Status checkpoint_volume(const DataPaths& paths, VolumeReader& reader, VolumeId volume_id,
                         std::span<const PageVersion> versions) {
  if (std::ranges::none_of(versions, [&](PageVersion version) {
        return version.lsn >= reader.get_runs().get_first_lsn();
      }))
    return {};
  PAGEPOOL_ASSIGN(const auto files, LockedVolumeFiles::open(paths, volume_id));
  PAGEPOOL_TRY(reader.copy_images_to_volume(volume_id, versions, files.pages));
  PAGEPOOL_TRY(files.pages.sync_data());
  return rewrite_checksum_blocks(paths, files.checksums, volume_id, 0, versions.size(), versions);
}

// Returns the log, whose batches are then in the volume files, except the uncommitted ones.
Result<LogScan> checkpoint_log(const StoppedInstance& instance, Lsn committed_lsn = UINT64_MAX) {
  const auto& [paths, manifest] = instance;
  PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open_read_only(paths, manifest.instance.instance_id));
  PrivateVersionTable table;
  PAGEPOOL_ASSIGN(VolumeReader reader, VolumeReader::create(paths, manifest));
  PAGEPOOL_ASSIGN(LogScan log, recover_versions(paths, manifest, catalog, reader.get_runs(), table,
                                                IoBackend::kAuto,
                                                /*unstored_repair_lsns=*/nullptr, committed_lsn));
  persist_log_end(paths, manifest.instance.start_epoch, log);
  PAGEPOOL_TRY(VolumeStore::open(paths, catalog));
  for (const CatalogEntry& volume : catalog.list_volumes()) {
    PAGEPOOL_TRY(checkpoint_volume(paths, reader, volume.id, table.get_versions(volume)));
  }
  return log;
}

Status discard_runs(StoppedInstance& instance) {
  PAGEPOOL_TRY(persist_log_tail(instance.paths, instance.manifest.tail_lsn));
  instance.manifest.spare = {};
  return reset_spare_files(instance.paths);
}

// Begins the epoch of `record` with batches without pages that cover `block_count` blocks.
Status write_empty_batches(const std::string& log_path, const InstanceRecord& record,
                           std::uint64_t block_count) {
  PAGEPOOL_ASSIGN(const File log, File::open_path(log_path, O_RDWR | O_DIRECT));
  PAGEPOOL_ASSIGN(const LogRing ring, LogRing::open_file(log_path, record));
  const AlignedBuffer block(kBlockSizeBytes);
  BatchHeader header{.instance_id = record.instance_id,
                     .epoch = record.start_epoch,
                     .next_lsn = record.epoch_start_lsn,
                     .format_version = ring.get_geometry().get_format_version(),
                     .origin = {.history_id = record.instance_id}};
  for (const Lsn end_lsn = header.next_lsn + block_count; header.next_lsn < end_lsn;) {
    header.lsn = header.durable_lsn = header.committed_lsn = header.next_lsn;
    header.next_lsn += std::min({end_lsn - header.lsn, ring.count_blocks_until_wrap(header.lsn),
                                 get_max_skipped_block_count(record.page_size_bytes)});
    header.previous_checksum = encode_batch_header(header, block.get_bytes(), ring.header_tag);
    PAGEPOOL_TRY(write_durably(log, ring.get_offset_bytes(header.lsn), block.get_bytes()));
  }
  return {};
}

}  // namespace

Result<std::string> resolve_log_directory(const DataPaths& paths) {
  const std::filesystem::path target = find_link_target(paths.get_log_path());
  if (target.empty()) return paths.log_directory;
  const DataPaths resolved{paths.data_directory, target.parent_path()};
  if (target != resolved.get_log_path()) return paths.log_directory;
  PAGEPOOL_TRY(check_recorded_path(target));
  return resolved.log_directory;
}

// The writes of a dead instance keep its files locked, and the next checkpointer waits for them.
Status reset_spare_files(const DataPaths& paths) {
  for (const std::string& path : {paths.get_spare_path(), paths.get_spare_index_path()}) {
    PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_CREAT));
    PAGEPOOL_TRY(file.set_size(0));
    disable_copy_on_write(file);
    // Not 0, so that the file_monitor can tell if the file is emptied right after it has grown.
    PAGEPOOL_TRY(file.set_size(kBlockSizeBytes));
  }
  return sync_directory(paths.data_directory);
}

Status checkpoint_instance(StoppedInstance& instance) {
  PAGEPOOL_ASSIGN(const LogScan log, checkpoint_log(instance));
  instance.manifest.tail_lsn = log.end_lsn;
  return discard_runs(instance);
}

Status merge_runs(StoppedInstance& instance) {
  log_info("emptying '{}' to free its disk space", instance.paths.get_spare_path());
  return checkpoint_instance(instance);
}

// The LSN gets an empty batch, because a restore would take a gap in the log for lost writes. As in
// a start, a new epoch first invalidates the batches that a crash has left after the end.
Status allocate_unlogged_version(StoppedInstance& instance, std::uint64_t block_count) {
  auto& [paths, manifest] = instance;
  InstanceRecord& record = manifest.instance;
  ++record.start_epoch;
  record.epoch_start_lsn = manifest.tail_lsn;
  // The next start can no longer tell that this file belongs to the original.
  if (is_copied_directory(paths)) PAGEPOOL_TRY(remove_file(paths.get_segment_path()));
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(paths.get_log_path()));
  PAGEPOOL_TRY(persist_log_identity(paths.get_log_path(), record, paths.data_directory,
                                    identity.header_tag));
  PAGEPOOL_TRY(persist_instance_record(paths, record));
  PAGEPOOL_TRY(write_empty_batches(paths.get_log_path(), record, block_count));
  return persist_log_tail(paths, manifest.tail_lsn += block_count);
}

Status switch_to_empty_log(StoppedInstance& instance, const std::string& log_directory,
                           std::uint64_t block_count, ExistingLog existing_log,
                           std::uint64_t skipped_block_count,
                           const std::optional<MovedMemberLog>& member) {
  PAGEPOOL_TRY(discard_runs(instance));

  InstanceRecord& record = instance.manifest.instance;
  record.log_block_count = block_count;
  record.start_epoch += kReplacementEpochIncrement;
  record.epoch_start_lsn = instance.manifest.tail_lsn;
  if (member && !member->uncommitted_batches.empty())
    record.epoch_start_lsn = member->uncommitted_batches.back().header.next_lsn;
  instance.paths.log_directory = log_directory;
  PAGEPOOL_TRY(stage_log(instance.paths, record, existing_log));
  PAGEPOOL_TRY(write_empty_batches(get_staging_path(instance.paths.get_log_path()), record,
                                   skipped_block_count));
  if (member) {
    PAGEPOOL_TRY(persist_log_tail(instance.paths, instance.manifest.tail_lsn));
    PAGEPOOL_TRY(stage_member_log(instance.paths, record, *member));
  }
  PAGEPOOL_FAILPOINT("log_replacement.before_commit");
  PAGEPOOL_TRY(persist_instance_record(instance.paths, record));
  PAGEPOOL_FAILPOINT("log_replacement.after_commit");
  return commit_staged_log(instance);
}

Status replace_log(StoppedInstance& instance, const std::string& log_directory,
                   std::uint64_t block_count) {
  PAGEPOOL_ASSIGN(const std::string new_directory,
                  resolve_log_directory({instance.paths.data_directory, log_directory}));
  const DataPaths old_paths = instance.paths;
  const std::string old_path = old_paths.get_log_path();
  log_info("replacing the log '{}' with one of {} in '{}'", old_path,
           format_size(block_count * kBlockSizeBytes), new_directory);
  PAGEPOOL_ASSIGN(const auto member, load_member_record(old_paths, instance.manifest.instance));
  PAGEPOOL_ASSIGN(const LogScan log,
                  checkpoint_log(instance, member ? member->record.committed.lsn : UINT64_MAX));
  instance.manifest.tail_lsn = log.end_lsn;
  std::optional<MovedMemberLog> moved;
  if (member) {
    PAGEPOOL_ASSIGN(const LogRing ring, LogRing::open_file(old_path, instance.manifest.instance));
    moved = {*member, ring, log.uncommitted_batches};
  }
  PAGEPOOL_FAILPOINT("log_replacement.after_checkpoint");
  const InstanceRecord& record = instance.manifest.instance;
  if (block_count == record.log_block_count) {  // A member cannot change the size.
    PAGEPOOL_TRY(preserve_term_history(instance.paths, record,
                                       record.start_epoch + kReplacementEpochIncrement,
                                       instance.manifest.tail_lsn));
  }
  // The next start skips only the new log's share of the versions that lost writes may have had.
  const Lsn old_skip_count = count_deferred_blocks(record.log_block_count);
  PAGEPOOL_TRY(switch_to_empty_log(
      instance, new_directory, block_count, ExistingLog::kRefuse,
      count_deferred_blocks(block_count) < old_skip_count ? old_skip_count : 0, moved));

  // The old path can name the new file, also through a symbolic link.
  const Result<LogIdentity> old_log = read_log_identity(old_path);
  if (!old_log || old_log->epoch >= record.start_epoch) return {};
  const std::string& data_directory = instance.paths.data_directory;
  const bool is_own_log = is_recorded_directory(old_log->data_directory, data_directory);
  // A restore would take the remaining target of a link for the current log.
  if (const std::string target = find_link_target(old_path); is_own_log && !target.empty()) {
    PAGEPOOL_TRY(check_recorded_path(target));
    PAGEPOOL_TRY(remove_file(target));
  }
  if (is_own_log || old_path.starts_with(data_directory + "/")) {
    PAGEPOOL_TRY(remove_file(old_paths.get_commit_path()));
    return remove_file(old_path);
  }
  log_warning(
      "the old log '{}' is kept, because it does not name '{}' as its data directory; "
      "remove it unless another copy of that directory uses it",
      old_path, data_directory);
  return {};
}

}  // namespace pagepool
