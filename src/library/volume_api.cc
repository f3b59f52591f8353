#include <pagepool/pagepool.h>

#include <cstring>

#include "base/log.h"
#include "library/api_call.h"

namespace pagepool::library {
namespace {

static_assert(PAGEPOOL_MAX_VOLUME_NAME_LENGTH == kMaxVolumeNameLength);

// The server validates the rest of a name.
Result<VolumeName> convert_name(const char* name) {
  PAGEPOOL_REQUIRE_POINTER(name);
  if (::strnlen(name, kMaxVolumeNameLength + 1) > kMaxVolumeNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "the volume name is longer than {} bytes",
                      kMaxVolumeNameLength);
  }
  return VolumeName(name);
}

template <typename Function>
int query_volumes(pagepool_handle* handle, Function function) {
  return call_attachment(
      handle, [&](Attachment& attachment) { return query_serving_session(attachment, function); });
}

Status change_volume(Attachment& attachment, const VolumeRequest& request) {
  PAGEPOOL_TRY(attachment.run_volume_request(request));
  return {};
}

}  // namespace
}  // namespace pagepool::library

using namespace pagepool;
using namespace pagepool::library;

int api::open_volume(pagepool_handle* handle, const char* name, uint32_t* volume_id) {
  return query_volumes(handle, [&](Session& session) -> Status {
    PAGEPOOL_REQUIRE_POINTER(volume_id);
    PAGEPOOL_TRY(convert_name(name));
    const std::optional<VolumeStatus> volume = session.get_volume_table().find_volume(name);
    if (!volume) {
      return make_error(ErrorCode::kNotFound, "volume '{}' does not exist",
                        escape_control_characters(name));
    }
    *volume_id = volume->id;
    return {};
  });
}

int api::get_volume_size(pagepool_handle* handle, uint32_t volume_id, uint64_t* page_count) {
  return query_volumes(handle, [&](Session& session) -> Status {
    PAGEPOOL_REQUIRE_POINTER(page_count);
    const std::optional<VolumeInfo> volume = session.get_volume_table().get_volume(volume_id);
    if (!volume) return make_error(ErrorCode::kNotFound, "volume_id={} does not exist", volume_id);
    *page_count = volume->page_count;
    return {};
  });
}

int api::create_volume(pagepool_handle* handle, const char* name, uint64_t page_count,
                       uint32_t* volume_id) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    PAGEPOOL_REQUIRE_POINTER(volume_id);
    VolumeRequest request{.operation = VolumeOperation::kCreate, .page_count = page_count};
    PAGEPOOL_ASSIGN(request.name, convert_name(name));
    PAGEPOOL_ASSIGN(*volume_id, attachment.run_volume_request(request));
    return {};
  });
}

int api::resize_volume(pagepool_handle* handle, uint32_t volume_id, uint64_t page_count) {
  return call_attachment(handle, [&](Attachment& attachment) {
    return change_volume(attachment, {VolumeOperation::kResize, volume_id, page_count});
  });
}

int api::extend_volume(pagepool_handle* handle, uint32_t volume_id, uint64_t page_count) {
  return call_attachment(handle, [&](Attachment& attachment) {
    VolumeRequest request{VolumeOperation::kResize, volume_id, page_count};
    request.is_minimum = true;
    return change_volume(attachment, request);
  });
}

int api::rename_volume(pagepool_handle* handle, uint32_t volume_id, const char* new_name) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    VolumeRequest request{VolumeOperation::kRename, volume_id};
    PAGEPOOL_ASSIGN(request.name, convert_name(new_name));
    return change_volume(attachment, request);
  });
}

int api::delete_volume(pagepool_handle* handle, uint32_t volume_id) {
  return call_attachment(handle, [&](Attachment& attachment) {
    return change_volume(attachment, {VolumeOperation::kDelete, volume_id});
  });
}

int api::delete_volume_by_name(pagepool_handle* handle, const char* name) {
  return call_attachment(handle, [&](Attachment& attachment) -> Status {
    VolumeRequest request{VolumeOperation::kDelete};
    PAGEPOOL_ASSIGN(request.current_name, convert_name(name));
    return change_volume(attachment, request);
  });
}
