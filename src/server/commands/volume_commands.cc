#include "server/commands/arguments.h"
#include "server/commands/control_request.h"
#include "server/commands/late_write.h"
#include "server/status/status_json.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

// Rejects only what a VolumeName cannot represent; the checkpointer makes the other checks.
Result<VolumeName> parse_volume_name(std::string_view text) {
  return parse_text_argument<kMaxVolumeNameLength>("volume name", text);
}

Result<VolumeRequest> parse_volume_request(const Request& request, VolumeOperation operation) {
  const Arguments arguments = request.arguments;
  VolumeRequest volume_request{.operation = operation,
                               .lock_epoch = get_request_lock_epoch(request)};
  if (operation == VolumeOperation::kCreate) {
    PAGEPOOL_ASSIGN(volume_request.name, parse_volume_name(arguments[1]));
  } else {
    PAGEPOOL_TRY(resolve_volume(request.environment.volumes, arguments[1]));
    // Not the id: the operations before this one may give the name to another volume, or to none.
    volume_request.current_name = VolumeName(arguments[1]);
  }
  if (operation == VolumeOperation::kRename) {
    PAGEPOOL_ASSIGN(volume_request.name, parse_volume_name(arguments[2]));
  } else if (operation != VolumeOperation::kDelete) {
    PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, parse_size(arguments[2]));
    const std::uint32_t page_size_bytes = request.environment.shared.get_config().page_size_bytes;
    volume_request.page_count = divide_rounding_up(size_bytes, page_size_bytes);
  }
  return volume_request;
}

Status check_page_count(std::string_view name, std::uint64_t page_count) {
  if (page_count <= UINT32_MAX) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "volume '{}' cannot have page_count={}; the limit is {}", name, page_count,
                    UINT32_MAX);
}

// Returns the errors of the checkpointer that need no disk, which could not follow a probe.
Status check_volume_request(VolumeTable& volumes, const VolumeRequest& request) {
  const std::string_view current_name = request.current_name.get_text();
  if (request.operation != VolumeOperation::kRename)
    return check_page_count(current_name, request.page_count);
  const std::string_view name = request.name.get_text();
  PAGEPOOL_TRY(validate_volume_name(name));
  if (name == current_name || !volumes.find_volume(name)) return {};
  return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", name);
}

CommandResult run_volume_operation(Request& request, VolumeOperation operation) {
  if (operation != VolumeOperation::kCreate &&
      request.get_channel().mailbox.submitted_count.load() ==
          request.state.consumed_control_count) {
    PAGEPOOL_ASSIGN(const VolumeRequest volume_request, parse_volume_request(request, operation));
    PAGEPOOL_ASSIGN(const bool may_submit, check_late_volume_command(request));
    if (request.context.late_request.probe_byte != 0)
      PAGEPOOL_TRY(check_volume_request(request.environment.volumes, volume_request));
    if (!may_submit) return CommandStatus::kPolling;
  }
  return run_control_request(
      request, ServiceId::kCheckpointer, [&] { return parse_volume_request(request, operation); },
      [&](const ControlReply& reply) {
        return reply.code == ErrorCode::kOk
                   ? request.write_ok()
                   : request.write_error({reply.code, std::string(reply.text.get_text())});
      });
}

}  // namespace

CommandResult run_volume_list(Request& request) {
  const std::optional<std::string> text =
      request.context.volume_list.format_slice(request.environment.shared);
  return text ? request.write_bulk_string(*text) : CommandStatus::kYielding;
}

CommandResult run_volume_create(Request& request) {
  return run_volume_operation(request, VolumeOperation::kCreate);
}

CommandResult run_volume_resize(Request& request) {
  return run_volume_operation(request, VolumeOperation::kResize);
}

CommandResult run_volume_rename(Request& request) {
  return run_volume_operation(request, VolumeOperation::kRename);
}

CommandResult run_volume_delete(Request& request) {
  return run_volume_operation(request, VolumeOperation::kDelete);
}

}  // namespace pagepool
