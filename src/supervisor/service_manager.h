#pragma once

#include <string_view>

namespace pagepool {

// Sends `state`, such as "READY=1", to the socket that $NOTIFY_SOCKET names, if it is set; see
// sd_notify(3). A failure is logged.
void notify_service_manager(std::string_view state);

}  // namespace pagepool
