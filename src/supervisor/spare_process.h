#pragma once

#include <span>

#include "supervisor/roles.h"

namespace pagepool {

// A child that is started in advance, with its threads. It becomes a service or a worker when the
// host has reached a thread limit and none can be forked.

inline constexpr const char* kSpareName = "spare";

struct SpareAssignment {
  SlotIndex slot_index;
  Role role;
};

[[nodiscard]] ProcessDefinition define_spare(const RunningInstance& instance,
                                             const Passwords& passwords, int socket);

// Makes the spare at the other end of `socket` join in a reserved slot. For a worker,
// `descriptors` are its wake pipe and its control socket.
Status activate_spare(int socket, const SpareAssignment& assignment,
                      std::span<const int> descriptors);

}  // namespace pagepool
