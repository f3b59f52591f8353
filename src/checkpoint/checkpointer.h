#pragma once

#include <memory>

#include "access/page_files.h"
#include "registry/service.h"
#include "storage/data_paths.h"

namespace pagepool {

// Called in the new process. The service continues where its predecessor stopped. The arguments
// must outlive it.
Result<std::unique_ptr<Service>> create_checkpointer(Participant& participant, Waker& waker,
                                                     const DataPaths& paths,
                                                     const PageFiles& files);

}  // namespace pagepool
