#pragma once

#include <memory>

#include "access/page_files.h"
#include "registry/service.h"
#include "storage/data_paths.h"

namespace pagepool {

// The checkpointer of an instance with segments. Called in the new process. The service continues
// from the root in shared memory. The arguments must outlive it.
Result<std::unique_ptr<Service>> create_store_checkpointer(Participant& participant, Waker& waker,
                                                           const DataPaths& paths,
                                                           const PageFiles& files);

}  // namespace pagepool
