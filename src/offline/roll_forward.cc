#include "offline/roll_forward.h"

#include <algorithm>
#include <filesystem>

#include "recovery/directory_copy.h"
#include "recovery/replaced_files.h"
#include "recovery/witness_key.h"
#include "storage/commit_file.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"

namespace pagepool {
namespace {

// A wal_writer that was just killed needs a moment to exit and release its lock.
constexpr Duration kSurvivingLogLockTimeout = std::chrono::seconds(5);

std::vector<std::string> list_missing_ranges(const SurvivingLog& log, const BackupRecord& backup,
                                             std::uint64_t witnessed_epoch) {
  std::vector<std::string> ranges;
  std::ranges::transform(log.remainder.gaps, std::back_inserter(ranges), format_lsn_range);
  const std::uint64_t epoch = log.ring.instance.start_epoch;
  // An empty log may have replaced one that had writes. A replacement adds 2 to the epoch.
  const bool reaches_backup = log.remainder.highest_next_lsn == 0
                                  ? epoch < backup.instance.start_epoch + 2
                                  : log.remainder.highest_next_lsn >= backup.lsn;
  if (log.remainder.has_unreadable_end) {
    ranges.push_back(fmt::format("from lsn={} on, if there were any, because of read errors",
                                 log.remainder.end_lsn));
  } else if (!reaches_backup || epoch < std::max(backup.instance.start_epoch, witnessed_epoch)) {
    ranges.push_back(fmt::format("from lsn={} on, if there were any", log.remainder.end_lsn));
  }
  return ranges;
}

}  // namespace

bool may_hide_log(const DataPaths& paths, const BackupRecord& backup,
                  const WitnessRecord& witness) {
  const InstanceRecord& instance = backup.instance;
  const std::string recorded_directory(instance.log_directory.get_text());
  if (recorded_directory.empty()) return true;
  const Result<LogIdentity> identity =
      read_log_identity(DataPaths{paths.data_directory, recorded_directory}.get_log_path());
  if (identity && identity->instance_id == instance.instance_id) return false;
  if (!recorded_directory.ends_with(kDefaultLogDirectorySuffix)) return true;
  // The new data directory is no mount point of another log, so this is a restore without one.
  if (std::error_code error;
      std::filesystem::equivalent(paths.log_directory, paths.data_directory, error))
    return false;
  // The log was lost with the data directory, if a witness shows that no later start has moved it.
  const auto host = read_host_witness(make_host_witness_key(paths, instance.instance_id)).record;
  return std::max(witness.epoch, host.epoch) != instance.start_epoch;
}

Result<std::optional<SurvivingLog>> open_surviving_log(const DataPaths& paths,
                                                       const BackupRecord& backup,
                                                       const WitnessRecord& witness,
                                                       const std::string& link_directory) {
  if (paths.log_directory.empty()) return std::nullopt;
  const std::string path = paths.get_log_path();
  const auto refuse_log = [&](const std::string& reason) {
    return make_error(ErrorCode::kAlreadyExists,
                      "cannot roll forward from '{}': {}; choose another --wal-dir to restore the "
                      "backup alone",
                      path, reason);
  };
  PAGEPOOL_TRY(check_file_is_not_saved(path));
  const Result<LogIdentity> identity = read_log_identity(path);
  if (!identity && identity.error().code == ErrorCode::kNotFound) {
    if (std::error_code error; !std::filesystem::is_symlink(path, error)) return std::nullopt;
    return refuse_log("it is a symbolic link to a missing file, whose disk may be unmounted");
  }
  if (!identity) return refuse_log(identity.error().message);
  if (identity->instance_id != backup.instance.instance_id) {
    return refuse_log("it belongs to another instance than the backup");
  }
  if (const Status unshared = check_log_is_unshared(paths); !unshared) {
    return refuse_log(unshared.error().message);
  }
  // A log of version 0.1.0 does not name its data directory.
  if (read_manifest({paths.log_directory})) return refuse_log("it is in a data directory");
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT));
  if (!wait_for_lock(file, 0, kSurvivingLogLockTimeout))
    return refuse_log("a server is writing it");

  SurvivingLog log{
      {std::make_shared<const File>(std::move(file)), backup.instance, identity->header_tag}};
  log.ring.instance.log_block_count = identity->block_count;
  PAGEPOOL_TRY(validate_manifest(path, {log.ring.instance}));
  // The LSN of a later epoch, such as that of an earlier restore, belongs to another log.
  Lsn durable_lsn = witness.epoch <= identity->epoch ? witness.durable_lsn : 0;
  const auto host =
      read_host_witness(make_host_witness_key(paths, backup.instance.instance_id)).record;
  if (host.epoch == identity->epoch) durable_lsn = std::max(durable_lsn, host.acknowledged_lsn);
  durable_lsn =
      std::max(durable_lsn, read_stored_commit(paths, identity->epoch, link_directory).lsn);
  log.remainder = search_log(log.ring, backup.lsn, durable_lsn);
  if (const std::uint32_t checksum = log.remainder.predecessor_checksum;
      checksum != 0 && backup.last_header_checksum != 0 &&
      checksum != backup.last_header_checksum) {
    return refuse_log(
        fmt::format("its writes below lsn={} differ from those of the backup, as in another copy "
                    "of the instance",
                    backup.lsn));
  }
  log.ring.instance.start_epoch = identity->epoch;
  log.missing_ranges = list_missing_ranges(log, backup, std::max(witness.epoch, host.epoch));
  return log;
}

}  // namespace pagepool
