#include "library/attach_target.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "access/process_errors.h"

namespace pagepool::library {

DirectoryInode get_root_directory_id() {
  struct stat status {};
  ::stat("/", &status);
  return {status.st_dev, status.st_ino};
}

ServerProgress ServerProgress::load(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  return {config.control_segment, config.start_epoch, shared.header->log.published_lsn.load(),
          shared.header->stream.rollback_epoch.load()};
}

bool ServerProgress::is_continued_by(const SharedState& shared) const {
  const InstanceConfig& config = shared.get_config();
  if (start_epoch == 0) return true;
  if (shared.header->stream.rollback_epoch.load() > rollback_epoch) return false;
  if (config.start_epoch == start_epoch) return config.control_segment == control_segment;
  if (config.start_epoch < start_epoch || shared.header->log.recovered_lsn < durable_lsn)
    return false;
  const StartRecord* start = find_start_record(shared);
  if (start == nullptr) return true;
  if (control_segment != start->control_segment) return false;
  return start->start_epoch != start_epoch ||
         start->recovered_lsn >= std::max(durable_lsn, start->published_lsn);
}

const StartRecord* ServerProgress::find_start_record(const SharedState& shared) const {
  const auto next =
      std::ranges::upper_bound(shared.start_records, start_epoch, {}, &StartRecord::start_epoch);
  return next == shared.start_records.begin() ? nullptr : &*std::prev(next);
}

Failure AttachTarget::make_other_instance_error() const {
  return make_error(ErrorCode::kProtocol,
                    "{} now belongs to another instance or to a restored copy, or a forced "
                    "promotion has discarded its writes, so this "
                    "handle's volume ids and locks are invalid; detach and attach again",
                    socket_path);
}

bool AttachTarget::has_lost_lock_table(const SharedState& shared) const {
  if (lock_table == SegmentIdentity() || lock_table == shared.header->lock_table.load())
    return false;
  const Result<SegmentInfo> segment = query_segment(lock_table.id);
  return segment && segment->identity == lock_table;
}

Error AttachTarget::classify_attach_error(Error error) const {
  if (error.code != ErrorCode::kUnavailable) return error;
  if (error.system_errno == ENOENT && get_root_directory_id() != root_directory_id &&
      ::access(std::filesystem::path(socket_path).parent_path().c_str(), F_OK) != 0) {
    return {ErrorCode::kPermissionDenied,
            error.message +
                "; the process has changed its root directory, so mount the socket's directory at "
                "the same path there"};
  }
  error.code = classify_process_errno(error.system_errno).value_or(error.code);
  return error;
}

}  // namespace pagepool::library
