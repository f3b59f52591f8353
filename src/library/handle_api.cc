#include <pagepool/pagepool.h>

#include <cstring>
#include <filesystem>

#include "access/write_fence.h"
#include "library/api_call.h"

using namespace pagepool;
using namespace pagepool::library;

int api::create_handle(const char* socket_path, pagepool_handle** handle) {
  const auto allocate_handle = [&]() -> Status {
    PAGEPOOL_REQUIRE_POINTER(socket_path);
    // The working directory may have changed when the handle attaches again.
    std::error_code path_error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(socket_path, path_error);
    if (path_error) {
      return make_error(ErrorCode::kInvalidArgument, "invalid socket_path '{}': {}", socket_path,
                        path_error.message());
    }
    *handle = new pagepool_handle(absolute_path.string());
    return {};
  };
  return catch_exceptions([&] { return report_status(allocate_handle()); });
}

int api::open_handle(pagepool_handle* handle, const std::uint32_t* timeout_ms) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    if (timeout_ms != nullptr) {
      handle->set_restart_timeout(std::chrono::milliseconds(*timeout_ms));
      PAGEPOOL_TRY(attachment.get_live_session());
    } else if (attachment.get_current_session() == nullptr) {
      PAGEPOOL_TRY(attachment.open_session(kDefaultRestartTimeout));
    }
    return {};
  });
}

void api::detach(pagepool_handle* handle) { delete handle; }

int api::set_restart_timeout(pagepool_handle* handle, uint32_t timeout_ms) {
  return call_attachment(handle, [&](Attachment&) {
    handle->set_restart_timeout(std::chrono::milliseconds(timeout_ms));
    return Status();
  });
}

int api::set_call_timeout(pagepool_handle* handle, uint32_t timeout_ms) {
  return call_attachment(handle, [=](Attachment& attachment) {
    attachment.get_call_limit().timeout = std::chrono::milliseconds(timeout_ms);
    return Status();
  });
}

int api::interrupt_call(pagepool_handle* handle) {
  if (handle == nullptr) return PAGEPOOL_INVALID_ARGUMENT;
  const int saved_errno = errno;
  handle->interrupt_call();
  errno = saved_errno;
  return PAGEPOOL_OK;
}

int api::set_priority(pagepool_handle* handle, int priority) {
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    if (priority != PAGEPOOL_PRIORITY_NORMAL && priority != PAGEPOOL_PRIORITY_BACKGROUND)
      return make_error(ErrorCode::kInvalidArgument, "priority={} is unknown", priority);
    attachment.set_background_priority(priority == PAGEPOOL_PRIORITY_BACKGROUND);
    return {};
  });
}

int api::set_commit_mode(pagepool_handle* handle, int mode) {
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    if (mode != PAGEPOOL_COMMIT_DURABLE && mode != PAGEPOOL_COMMIT_DEFERRED)
      return make_error(ErrorCode::kInvalidArgument, "mode={} is unknown", mode);
    return attachment.set_commit_mode(mode == PAGEPOOL_COMMIT_DEFERRED);
  });
}

int api::flush_writes(pagepool_handle* handle) {
  return call_attachment(handle, [](Attachment& attachment) { return attachment.flush_writes(); });
}

int api::get_info(pagepool_handle* handle, pagepool_info* info) {
  return call_session(handle, [&](Session& session) -> Status {
    PAGEPOOL_REQUIRE_POINTER(info);
    const InstanceConfig& config = session.get_shared_state().get_config();
    const CommittedSize committed = session.get_shared_state().header->barrier.committed.load();
    *info = {.page_size_bytes = config.page_size_bytes,
             .generation = committed.generation,
             .pool_bytes = committed.extent_count * config.extent_size_bytes,
             .start_epoch = config.start_epoch};
    return {};
  });
}

int api::get_progress(pagepool_handle* handle, pagepool_progress* progress) {
  static_assert(sizeof(ServerProgress) <= sizeof(pagepool_progress));
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(progress);
    const Session* const session = attachment.get_current_session();
    const ServerProgress current = session != nullptr
                                       ? ServerProgress::load(session->get_shared_state())
                                       : handle->get_target().progress;
    *progress = {};
    std::memcpy(progress, &current, sizeof(current));
    return {};
  });
}

int api::check_progress(pagepool_handle* handle, const pagepool_progress* progress) {
  return call_session(handle, [=](const Session& session) -> Status {
    PAGEPOOL_REQUIRE_POINTER(progress);
    ServerProgress earlier;
    std::memcpy(static_cast<void*>(&earlier), progress, sizeof(earlier));
    if (earlier.is_continued_by(session.get_shared_state())) return {};
    return handle->get_target().make_other_instance_error();
  });
}

int api::wait_for_writes(pagepool_handle* handle) {
  return call_attachment(handle,
                         [](Attachment& attachment) { return attachment.wait_for_writes(); });
}

int api::wait_for_orphaned_writes(pagepool_handle* handle) {
  return call_attachment(handle, [](Attachment& attachment) -> Status {
    PAGEPOOL_ASSIGN(const Session* const session, attachment.get_live_session());
    // A living holder also releases its lock after a write with an unknown outcome.
    if (!may_have_orphaned_writes(session->get_shared_state()))
      return check_requests_are_decided(session->get_shared_state());
    return attachment.wait_for_writes();
  });
}

int api::get_lock_epoch(pagepool_handle* handle, uint64_t* lock_epoch) {
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(lock_epoch);
    return query_serving_session(attachment, [=](const Session& session) {
      *lock_epoch = session.get_shared_state().header->stream.load_lock_epoch();
      return Status();
    });
  });
}

int api::set_lock_epoch(pagepool_handle* handle, uint64_t lock_epoch) {
  static_assert(PAGEPOOL_ANY_LOCK_EPOCH == kAnyLockEpoch &&
                PAGEPOOL_STANDALONE_LOCK_EPOCH == kStandaloneLockEpoch);
  return call_attachment(handle, [=](Attachment& attachment) {
    handle->get_target().lock_epoch = lock_epoch;
    if (Session* const session = attachment.get_current_session())
      session->set_lock_epoch(lock_epoch);
    return Status();
  });
}

int api::open_lock_descriptor(pagepool_handle* handle, int* descriptor) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(descriptor);
    int directory = -1;
    while (directory < 0) {
      PAGEPOOL_ASSIGN(const Session* const session, attachment.get_live_session());
      directory = session->get_instance().files.volume_directory.get_descriptor();
    }
    *descriptor = ::openat(directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (*descriptor < 0) return make_system_error(errno, "cannot open the volume directory");
    return {};
  });
}
