#pragma once

#include <functional>

#include "layout/shared_state.h"

namespace pagepool::simulation {

// From now on, the supervisor no longer initializes the fields of `shared` that other roles own.
void enforce_memory_owners(const SharedState& shared);

// Calls `observer` immediately before each store of the wal_writer to the field at `address`.
void observe_stores(const void* address, std::function<void()> observer);

}  // namespace pagepool::simulation
