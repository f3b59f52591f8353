#include "server/commands/arguments.h"

#include "protocol/page_key.h"
#include "server/commands/request.h"

namespace pagepool {

Result<std::uint64_t> parse_number_argument(std::string_view parameter_name,
                                            std::string_view text) {
  if (const Result<std::uint64_t> number = parse_unsigned(text)) return *number;
  return make_error(ErrorCode::kInvalidArgument, "invalid {} {}: expected an unsigned integer",
                    parameter_name, quote_argument(text));
}

Result<VolumeStatus> resolve_volume(VolumeTable& volumes, std::string_view name) {
  if (const std::optional<VolumeStatus> volume = volumes.find_volume(name)) return *volume;
  return make_error(ErrorCode::kNotFound, "unknown volume {}; see VOLUME.LIST and VOLUME.CREATE",
                    quote_argument(name));
}

Result<PageKey> resolve_key(VolumeTable& volumes, std::string_view key) {
  PAGEPOOL_ASSIGN(const auto parsed_key, parse_page_key(key));
  PAGEPOOL_ASSIGN(const VolumeStatus volume, resolve_volume(volumes, parsed_key.volume_name));
  if (parsed_key.page_number >= volume.page_count) {
    return make_error(
        ErrorCode::kOutOfRange, "page {} is past the end of volume {}, which has {} pages",
        parsed_key.page_number, quote_argument(parsed_key.volume_name), volume.page_count);
  }
  return PageKey{volume.id, static_cast<std::uint32_t>(parsed_key.page_number)};
}

std::string describe_page(const VolumeTable& volumes, PageKey key) {
  const auto volume = volumes.get_volume(key.volume_id);
  return fmt::format("page {} of volume {}", key.page_number,
                     volume ? quote_argument(volume->name) : "(deleted)");
}

}  // namespace pagepool
