#pragma once

#include <memory>

#include "registry/service.h"
#include "storage/data_paths.h"

namespace pagepool {

// Called in the new process. The coordinator continues or rolls back its predecessor's resize.
// The arguments must outlive the service.
Result<std::unique_ptr<Service>> create_coordinator(Participant& participant, Waker& waker,
                                                    const DataPaths& paths);

}  // namespace pagepool
