#include "recovery/log_replacement.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "recovery/directory_copy.h"
#include "recovery/version_recovery.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/private_version_table.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

// A corrupt image is copied as it is, so that its page still fails its checksum.
Status checkpoint_volume(const StoppedInstance& instance, const LogRing& ring, VolumeId volume_id,
                         std::span<const PageVersion> versions, IoPipeline& pipeline) {
  const auto is_logged = [&](PageVersion version) {
    return version.lsn >= instance.manifest.tail_lsn;
  };
  if (std::ranges::none_of(versions, is_logged)) return {};
  PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::open(instance.paths, volume_id));
  const auto pages = std::make_shared<const File>(std::move(files.pages));
  const std::uint64_t page_size_bytes = ring.instance.page_size_bytes;
  for (std::size_t page_number = 0; page_number < versions.size(); ++page_number) {
    if (!is_logged(versions[page_number])) continue;
    pipeline.enqueue_read(ring.file, ring.get_offset_bytes(versions[page_number].lsn),
                          page_size_bytes, [&, page_number](std::span<const std::byte> image) {
                            pipeline.enqueue_write(pages, page_number * page_size_bytes, image);
                            return Status();
                          });
    PAGEPOOL_TRY(pipeline.wait_for_capacity());
  }
  PAGEPOOL_TRY(pipeline.wait_until_idle());
  PAGEPOOL_TRY(pages->sync_data());
  return write_checksum_blocks(files.checksums, volume_id, 0, versions.size(), versions);
}

// Returns the end of the log.
Result<Lsn> checkpoint_log(const StoppedInstance& instance) {
  const auto& [paths, manifest] = instance;
  PAGEPOOL_ASSIGN(const auto catalog,
                  Catalog::open_read_only(paths, manifest.instance.instance_id));
  PrivateVersionTable table;
  PAGEPOOL_ASSIGN(const LogScan log, recover_versions(paths, manifest, catalog, table));
  PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
  LogRing ring{.instance = manifest.instance};
  PAGEPOOL_ASSIGN(ring.file, open_for_direct_reads(paths.get_log_path()));
  for (const CatalogEntry& volume : catalog.list_volumes()) {
    PAGEPOOL_TRY(
        checkpoint_volume(instance, ring, volume.id, table.get_versions(volume), pipeline));
  }
  return log.end_lsn;
}

}  // namespace

Status switch_to_empty_log(StoppedInstance& instance, const std::string& log_directory,
                           std::uint64_t block_count, ExistingLog existing_log) {
  PAGEPOOL_TRY(persist_log_tail(instance.paths, instance.manifest.tail_lsn));

  InstanceRecord& record = instance.manifest.instance;
  record.log_block_count = block_count;
  record.start_epoch += 2;  // An interrupted start may have left the old log one epoch ahead.
  record.epoch_start_lsn = instance.manifest.tail_lsn;
  instance.paths.log_directory = log_directory;
  PAGEPOOL_TRY(stage_log(instance.paths, record, existing_log));
  PAGEPOOL_FAILPOINT("log_replacement.before_commit");
  PAGEPOOL_TRY(persist_instance_record(instance.paths, record));
  PAGEPOOL_FAILPOINT("log_replacement.after_commit");
  return commit_staged_file(instance.paths.get_log_path());
}

Status replace_log(StoppedInstance& instance, const std::string& log_directory,
                   std::uint64_t block_count) {
  const std::string old_path = instance.paths.get_log_path();
  log_info("replacing the log '{}' with one of {} in '{}'", old_path,
           format_size(block_count * kBlockSizeBytes), log_directory);
  PAGEPOOL_ASSIGN(instance.manifest.tail_lsn, checkpoint_log(instance));
  PAGEPOOL_FAILPOINT("log_replacement.after_checkpoint");
  PAGEPOOL_TRY(switch_to_empty_log(instance, log_directory, block_count, ExistingLog::kRefuse));

  // The old path can name the new file, also through a symbolic link.
  const Result<LogIdentity> old_log = read_log_identity(old_path);
  if (!old_log || old_log->epoch >= instance.manifest.instance.start_epoch) return {};
  const std::string& data_directory = instance.paths.data_directory;
  if (old_path.starts_with(data_directory + "/") ||
      is_recorded_directory(old_log->data_directory, data_directory)) {
    return remove_file(old_path);
  }
  log_warning(
      "the old log '{}' is kept, because it does not name '{}' as its data directory; "
      "remove it unless another copy of that directory uses it",
      old_path, data_directory);
  return {};
}

}  // namespace pagepool
