#pragma once

#include <vector>

#include "base/result.h"
#include "layout/attach_protocol.h"
#include "library/call_limit.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace pagepool::library {

// A successful reply of the supervisor, with all descriptors that the request asked for.
struct AttachGrant {
  AttachReply reply;
  std::vector<FileDescriptor> descriptors;
};

// Sends one AttachRequest on `socket` and receives its reply. Fails with kUnavailable if the
// server closes the socket, and with kTimeout at `deadline` or the end of `limit`.
Result<AttachGrant> exchange_attach_messages(int socket, bool needs_wake_pipe, TimePoint deadline,
                                             const CallLimit& limit);

}  // namespace pagepool::library
