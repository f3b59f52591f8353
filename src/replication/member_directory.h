#pragma once

#include "recovery/recovery.h"
#include "replication/group_options.h"

namespace pagepool {

// Makes the checks of open_member_instance(), and changes nothing.
Status check_member_directory(const InstanceOptions& options, const GroupOptions& group);

// open_instance() for a server with or without a group. It refuses a directory that would serve
// outside its group or lose its own volumes, and gives a new member its identity file.
Result<OpenInstance> open_member_instance(InstanceOptions options, const GroupOptions& group);

}  // namespace pagepool
