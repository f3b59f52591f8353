#pragma once

#include <memory>

#include "platform/host_witness.h"
#include "registry/service.h"
#include "storage/data_paths.h"
#include "storage/log_format.h"

namespace pagepool {

// Called in the new process. The service continues where its predecessor stopped. The arguments
// must outlive it.
Result<std::unique_ptr<Service>> create_wal_writer(Participant& participant, Waker& waker,
                                                   const DataPaths& paths, HeaderTag header_tag,
                                                   bool verifies_log,
                                                   const HostWitness& host_witness);

}  // namespace pagepool
