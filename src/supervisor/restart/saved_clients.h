#pragma once

#include "supervisor/connection_router.h"
#include "supervisor/restart/handover.h"

namespace pagepool {

// Adds the connections, and the worker count and the resize that clients have requested. No worker
// or service may run.
void save_clients(const RunningInstance& instance, const ConnectionRouter& router,
                  Handover& handover);

// The inverse. Call it before the first fork. It takes the descriptors that save_clients() named.
Status restore_clients(const Handover& handover, const RunningInstance& instance,
                       const Waker& waker, ChannelAllocator& channels, ConnectionRouter& router);

}  // namespace pagepool
