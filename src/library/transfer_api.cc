// Moves a handle between the implementations of two releases.

#include <bit>

#include "library/api_call.h"
#include "library/outdated_extension.h"

namespace pagepool::library {
namespace {

TransferredHandle describe_target(const AttachTarget& target) {
  const CommitDependencies& dependencies = target.dependencies;
  return {
      .socket_path = target.socket_path.c_str(),
      .root_directory_id = {target.root_directory_id.first, target.root_directory_id.second},
      .restart_timeout_ns = std::chrono::nanoseconds(target.restart_timeout).count(),
      .call_timeout_ns = std::chrono::nanoseconds(target.call_limit.timeout).count(),
      .instance_id = target.instance_id ? &*target.instance_id : nullptr,
      .volume_directory_creation_time_ns =
          target.volume_directory_creation_time.time_since_epoch().count(),
      .start_epoch = target.progress.start_epoch,
      .durable_lsn = target.progress.durable_lsn,
      .commit_mode = target.defers_commits ? PAGEPOOL_COMMIT_DEFERRED : PAGEPOOL_COMMIT_DURABLE,
      .has_lost_dependencies = dependencies.is_lost || !dependencies.is_empty() ? 1 : 0,
      .lock_epoch = target.lock_epoch,
      .control_segment_id = target.progress.control_segment.id,
      .control_segment_creator_pid = target.progress.control_segment.creator_pid,
      .oldest_dependency_lsn = dependencies.get_oldest_lsn(),
      .newest_dependency_lsn = dependencies.is_lost ? 0 : dependencies.get_newest_lsn(),
      .call_deadline_ns = target.call_limit.get_deadline().time_since_epoch().count(),
      .is_call_interrupted = target.call_limit.is_interrupted() ? 1U : 0U,
      .rollback_epoch = target.progress.rollback_epoch,
      .lock_table_id = std::bit_cast<std::uint64_t>(target.lock_table),
      .priority = target.is_background ? PAGEPOOL_PRIORITY_BACKGROUND : PAGEPOOL_PRIORITY_NORMAL};
}

void restore_target(const TransferredHandle& state, AttachTarget& target) {
  using std::chrono::nanoseconds;
  target.root_directory_id = {state.root_directory_id[0], state.root_directory_id[1]};
  target.restart_timeout = nanoseconds(state.restart_timeout_ns);
  target.call_limit.timeout = nanoseconds(state.call_timeout_ns);
  if (state.instance_id != nullptr) target.instance_id = *state.instance_id;
  target.volume_directory_creation_time =
      CreationTime(nanoseconds(state.volume_directory_creation_time_ns));
  target.progress = {
      .control_segment = {state.control_segment_id, state.control_segment_creator_pid},
      .start_epoch = state.start_epoch,
      .durable_lsn = state.durable_lsn,
      .rollback_epoch = state.rollback_epoch};
  target.defers_commits = state.commit_mode == PAGEPOOL_COMMIT_DEFERRED;
  target.dependencies.is_lost = state.has_lost_dependencies != 0;
  target.lock_epoch = state.lock_epoch;
  if (state.size_bytes > offsetof(TransferredHandle, lock_table_id)) {
    target.lock_table = std::bit_cast<SegmentIdentity>(state.lock_table_id);
    target.is_background = state.priority == PAGEPOOL_PRIORITY_BACKGROUND;
  }
  if (state.newest_dependency_lsn == 0) return;
  target.dependencies.is_lost = false;
  target.dependencies.add_version(state.oldest_dependency_lsn);
  target.dependencies.add_version(state.newest_dependency_lsn);
}

void restore_call_limit(const TransferredHandle& state, CallLimit& limit) {
  limit.continue_call(TimePoint(std::chrono::nanoseconds(state.call_deadline_ns)));
  if (state.is_call_interrupted != 0) limit.interrupt_call();
}

}  // namespace

int api::export_handle(pagepool_handle* handle, const Implementation** implementation,
                       pagepool_handle** new_handle) {
  const Implementation* successor = handle->get_target().server_implementation;
  // The last error then has the reason.
  if (successor == nullptr) return PAGEPOOL_UNSUPPORTED_VERSION;
  *implementation = successor;
  CallLimit& limit = handle->get_target().call_limit;
  limit.continue_call(limit.get_deadline());
  return call_attachment(handle, [&](Attachment& attachment) {
    return attachment.export_requests(describe_target(handle->get_target()), *successor,
                                      new_handle);
  });
}

int api::import_handle(const TransferredHandle* state, pagepool_handle** handle) {
  if (state->size_bytes < offsetof(TransferredHandle, lock_table_id)) {
    return report_error(ErrorCode::kUnsupportedVersion,
                        "this process has a libpagepool or a SQLite extension from before 0.5.0; "
                        "restart it with a current one");
  }
  return catch_exceptions([&] {
    auto new_handle = std::make_unique<pagepool_handle>(state->socket_path);
    restore_target(*state, new_handle->get_target());
    // SQLite would report a failure of this call as a full disk.
    new_handle->get_target().is_outdated_extension =
        state->size_bytes == offsetof(TransferredHandle, lock_table_id) &&
        is_called_by_outdated_extension();
    const int result = call_attachment(new_handle.get(), [&](Attachment& attachment) {
      // With a session, the repeated call may be a hit, which would leave the limit to the next
      // one.
      if (attachment.get_current_session() == nullptr)
        restore_call_limit(*state, attachment.get_call_limit());
      return attachment.import_requests(*state);
    });
    if (result == PAGEPOOL_OK) *handle = new_handle.release();
    return result;
  });
}

}  // namespace pagepool::library
