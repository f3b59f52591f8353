#pragma once

#include "platform/host_witness.h"
#include "recovery/recovery.h"
#include "replication/group_options.h"

namespace pagepool {

// Makes the checks of open_member_instance(), and changes nothing.
Status check_member_directory(const InstanceOptions& options, const GroupOptions& group);

// open_instance() for a server with or without a group. It refuses a directory that would serve
// outside its group or lose its own volumes, and gives a new member its identity file.
Result<OpenInstance> open_member_instance(InstanceOptions options, const GroupOptions& group);

// A member starts with an older disk too, so its host witness is not the one that recovery checks.
[[nodiscard]] HostWitnessKey make_member_witness_key(const OpenInstance& instance,
                                                     const GroupOptions& group);

// Stores in the identity file what the host witness shows about the disk, whose recovered log ends
// at `end_lsn`. `has_witness_file` means that recovery has checked it against --witness-file.
Status record_witness_check(const OpenInstance& instance, const GroupOptions& group, Lsn end_lsn,
                            bool has_witness_file);

}  // namespace pagepool
