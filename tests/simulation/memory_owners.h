#pragma once

#include "layout/shared_state.h"

namespace pagepool::simulation {

// From now on, only its owner may store to an atomic of `shared` that has a single writing role.
void enforce_memory_owners(const SharedState& shared);

}  // namespace pagepool::simulation
