#pragma once

#include <string_view>

#include "base/result.h"
#include "layout/resize_state.h"

namespace pagepool {

// A worker submits a ResizeRequest with submit_control_request(..., ServiceId::kCoordinator, ...).
// If the ControlReply's code is kOk, its text is a JSON object. Otherwise the text is one complete
// error line that starts with REFUSED, ROLLEDBACK or BUSY.

// Accepts 1 to kMaxRequestIdLength printable ASCII characters other than the space.
Result<RequestId> parse_request_id(std::string_view text);

}  // namespace pagepool
