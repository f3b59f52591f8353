#pragma once

#include "layout/shared_state.h"

namespace pagepool::simulation {

// From now on, the supervisor no longer initializes the fields of `shared` that other roles own.
void enforce_memory_owners(const SharedState& shared);

}  // namespace pagepool::simulation
