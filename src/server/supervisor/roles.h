#pragma once

#include "server/supervisor/fork_process.h"
#include "server/supervisor/instance.h"

namespace pagepool {

// Each of these processes attaches the segments and joins in the reserved slot `slot_index`.

[[nodiscard]] ProcessDefinition define_service(const RunningInstance& instance, Role role,
                                               SlotIndex slot_index);

[[nodiscard]] ProcessDefinition define_worker(const RunningInstance& instance, SlotIndex slot_index,
                                              int wake_pipe, int control_socket,
                                              const Passwords& passwords);

}  // namespace pagepool
