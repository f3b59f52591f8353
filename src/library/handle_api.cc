#include <pagepool/pagepool.h>

#include <filesystem>

#include "access/write_fence.h"
#include "library/api_call.h"

namespace pagepool::library {
namespace {

Status create_handle(const char* socket_path, std::optional<Duration> timeout,
                     pagepool_handle** handle) {
  PAGEPOOL_REQUIRE_POINTER(handle);
  *handle = nullptr;
  PAGEPOOL_REQUIRE_POINTER(socket_path);
  // The working directory may have changed when the handle attaches again.
  std::error_code path_error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(socket_path, path_error);
  if (path_error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid socket_path '{}': {}", socket_path,
                      path_error.message());
  }
  auto new_handle = std::make_unique<pagepool_handle>(absolute_path.string());
  PAGEPOOL_ASSIGN(Attachment* const attachment, new_handle->claim_attachment());
  if (timeout) {
    new_handle->set_restart_timeout(*timeout);
    PAGEPOOL_TRY(attachment->get_live_session());
  } else if (attachment->get_current_session() == nullptr) {
    PAGEPOOL_TRY(attachment->open_session(kDefaultRestartTimeout));
  }
  *handle = new_handle.release();
  return {};
}

}  // namespace
}  // namespace pagepool::library

using namespace pagepool;
using namespace pagepool::library;

int pagepool_attach(const char* socket_path, pagepool_handle** handle) {
  return catch_exceptions(
      [&] { return report_status(create_handle(socket_path, std::nullopt, handle)); });
}

int pagepool_attach_with_timeout(const char* socket_path, uint32_t timeout_ms,
                                 pagepool_handle** handle) {
  const std::chrono::milliseconds timeout(timeout_ms);
  return catch_exceptions(
      [&] { return report_status(create_handle(socket_path, timeout, handle)); });
}

void pagepool_detach(pagepool_handle* handle) { delete handle; }

int pagepool_set_restart_timeout(pagepool_handle* handle, uint32_t timeout_ms) {
  return call_attachment(handle, [&](Attachment&) {
    handle->set_restart_timeout(std::chrono::milliseconds(timeout_ms));
    return Status();
  });
}

int pagepool_set_call_timeout(pagepool_handle* handle, uint32_t timeout_ms) {
  return call_attachment(handle, [=](Attachment& attachment) {
    attachment.get_call_limit().timeout = std::chrono::milliseconds(timeout_ms);
    return Status();
  });
}

int pagepool_interrupt_call(pagepool_handle* handle) {
  if (handle == nullptr) return PAGEPOOL_INVALID_ARGUMENT;
  const int saved_errno = errno;
  handle->interrupt_call();
  errno = saved_errno;
  return PAGEPOOL_OK;
}

int pagepool_set_commit_mode(pagepool_handle* handle, int mode) {
  return call_attachment(handle, [=](Attachment& attachment) -> Status {
    if (mode != PAGEPOOL_COMMIT_DURABLE && mode != PAGEPOOL_COMMIT_DEFERRED)
      return make_error(ErrorCode::kInvalidArgument, "mode={} is unknown", mode);
    return attachment.set_commit_mode(mode == PAGEPOOL_COMMIT_DEFERRED);
  });
}

int pagepool_flush_writes(pagepool_handle* handle) {
  return call_attachment(handle, [](Attachment& attachment) { return attachment.flush_writes(); });
}

int pagepool_get_info(pagepool_handle* handle, pagepool_info* info) {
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

int pagepool_wait_for_writes(pagepool_handle* handle) {
  return call_attachment(handle,
                         [](Attachment& attachment) { return attachment.wait_for_writes(); });
}

int pagepool_wait_for_orphaned_writes(pagepool_handle* handle) {
  return call_attachment(handle, [](Attachment& attachment) -> Status {
    PAGEPOOL_ASSIGN(const Session* const session, attachment.get_live_session());
    if (!may_have_orphaned_writes(session->get_shared_state())) return {};
    return attachment.wait_for_writes();
  });
}

int pagepool_open_lock_descriptor(pagepool_handle* handle, int* descriptor) {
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
