#include "resize/resize_request.h"

#include <algorithm>

namespace pagepool {

Result<RequestId> parse_request_id(std::string_view text) {
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (text.empty() || text.size() > kMaxRequestIdLength ||
      !std::ranges::all_of(text, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid request id of {} bytes; use 1 to {} printable ASCII characters "
                      "without spaces",
                      text.size(), kMaxRequestIdLength);
  }
  return RequestId(text);
}

}  // namespace pagepool
