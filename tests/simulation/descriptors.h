#pragma once

#include <memory>

#include "platform/file_descriptor.h"
#include "simulation/scheduler.h"

namespace pagepool::simulation {

// Adds `object` to the current process's descriptor table. Numbers are never reused.
FileDescriptor add_descriptor(std::shared_ptr<KernelObject> object);

template <typename T>
std::shared_ptr<T> get_kernel_object(int descriptor) {
  const auto& descriptors = get_scheduler().get_current_process().descriptors;
  SIMULATION_REQUIRE(descriptors.contains(descriptor), "descriptor {} is not open", descriptor);
  return std::static_pointer_cast<T>(descriptors.at(descriptor));
}

}  // namespace pagepool::simulation
