#include "checkpoint/witness_writer.h"

#include "base/log.h"
#include "storage/witness.h"

namespace pagepool {
namespace {

constexpr Duration kWriteInterval = std::chrono::milliseconds(500);

// After a failed sync, the file can appear current although it is not durable.
Status update_witness(const DataPaths& paths, WitnessRecord record, bool has_failed) {
  const auto stored = read_witness(paths.witness_path);
  const bool is_own = stored && *stored && (*stored)->instance_id == record.instance_id &&
                      (*stored)->epoch == record.epoch;
  if (is_own && (*stored)->durable_lsn == record.durable_lsn && !has_failed) return {};
  PAGEPOOL_ASSIGN(record.data_directory, make_directory_record(paths.data_directory));
  PAGEPOOL_TRY(persist_witness(paths.witness_path, record));
  if (!is_own) log_warning("restored '{}', which was removed or changed", paths.witness_path);
  return {};
}

}  // namespace

void WitnessWriter::run_step() {
  if (paths_.witness_path.empty()) return;
  if (const std::optional<Status> result = task_.take_result()) {
    if (!*result && !has_failed_) log_warning("{}", result->error().message);
    // An I/O error of that file system does not make the instance unhealthy.
    const bool is_changed = !*result && result->error().code != ErrorCode::kIo &&
                            result->error().code != ErrorCode::kResourceExhausted;
    shared_.header->log.files.witness_message.store(
        FileStatus::Message(is_changed ? escape_control_characters(result->error().message) : ""));
    has_failed_ = !*result;
  }
  if (task_.is_pending() || get_time() < next_write_time_) return;

  next_write_time_ = get_time() + kWriteInterval;
  const InstanceConfig& config = shared_.get_config();
  const WitnessRecord record{config.instance_id, config.start_epoch,
                             shared_.header->log.published_lsn.load()};
  task_.start([paths = paths_, record,
               has_failed = has_failed_] { return update_witness(paths, record, has_failed); },
              [] {});
}

}  // namespace pagepool
