#pragma once

#include <memory>

#include "access/page_files.h"
#include "registry/service.h"
#include "storage/data_paths.h"

namespace pagepool {

// Each is called in the new process, and continues where its predecessor stopped. The arguments
// must outlive the service.
Result<std::unique_ptr<Service>> create_wal_writer(Participant& participant, Waker& waker,
                                                   const DataPaths& paths);
Result<std::unique_ptr<Service>> create_checkpointer(Participant& participant, Waker& waker,
                                                     const DataPaths& paths,
                                                     const PageFiles& files);

}  // namespace pagepool
