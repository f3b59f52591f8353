#pragma once

// A named position at which a fault test can kill, stop or delay the process. Failpoints exist
// only in builds configured with -DPAGEPOOL_FAILPOINTS=ON.
#ifdef PAGEPOOL_ENABLE_FAILPOINTS

namespace pagepool {

void evaluate_failpoint(const char* name);

}  // namespace pagepool

#define PAGEPOOL_FAILPOINT(name) ::pagepool::evaluate_failpoint(name)

#else

#define PAGEPOOL_FAILPOINT(name) static_cast<void>(0)

#endif
