#pragma once

#include <optional>
#include <string>
#include <vector>

#include "supervisor/instance.h"
#include "supervisor/restart/handover.h"

// Passes a Handover to the *installed binary*: the file that is now at the path through which this
// program was executed. It gets this program's arguments.
namespace pagepool {

// The option of `pagepool serve` that runs only the preflight check. Its value is a descriptor.
inline constexpr const char* kPreflightOption = "--check-handover";

// A PreflightStarter.
Result<int> start_preflight(const Handover& handover, int output);

// Replaces this program, and keeps the memory of `shared` allocated meanwhile. Returns only an
// error.
Status execute_successor(Handover handover, const SharedState& shared);

// Reads and closes the record in `descriptor`.
Result<Handover> read_handover(int descriptor);

// Returns the record of execute_successor(), if that has started this program.
Result<std::optional<Handover>> receive_handover();

}  // namespace pagepool
