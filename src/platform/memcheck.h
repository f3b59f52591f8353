#pragma once

#include <cstddef>
#include <span>

// Client requests to Valgrind's Memcheck. Without Valgrind they have no effect.

namespace pagepool {

// Keeps the leak check from reading `range`, and turns off reports of accesses to it.
void exclude_from_memcheck(std::span<std::byte> range);

// Turns those reports on again, before the addresses are unmapped.
void restore_memcheck(std::span<std::byte> range);

}  // namespace pagepool
