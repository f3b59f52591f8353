#pragma once

#include <cstdint>
#include <string>

#include "layout/shared_state.h"
#include "platform/file.h"
#include "platform/host_witness.h"
#include "recovery/member_recovery.h"
#include "recovery/recovery.h"
#include "replication/group_options.h"

namespace pagepool {

// Makes the checks of open_member_instance(), and changes nothing.
Status check_member_directory(const InstanceOptions& options, const GroupOptions& group);

// open_instance() for a server with or without a group. It refuses a directory that would serve
// outside its group or lose its own volumes, and gives a new member its identity file.
Result<OpenInstance> open_member_instance(InstanceOptions options, const GroupOptions& group);

// An idle member's log shows no rollback, so a second witness has the number of its stored
// configuration, in the place of the epoch.
[[nodiscard]] HostWitnessKey make_configuration_witness_key(const DataPaths& paths,
                                                            const SharedState& shared);
// Returns its file in /dev/shm, which is not open if there is none. Blocks.
Result<File> open_configuration_witness(const std::string& data_directory,
                                        const SharedState& shared);
// Call it after that configuration is stored.
Status update_configuration_witness(const File& witness, std::uint64_t number);
// Records, in the place of the LSN, a configuration that adds an in-sync member to the stored one.
Status record_unstored_addition(const File& witness, std::uint64_t number);

// What the new witnesses of a member begin with.
struct WitnessedProgress {
  Lsn acknowledged_lsn = 0;  // An older disk does not lower it.
  std::uint64_t configuration_number = 0;
  std::uint64_t known_number = 0;  // See record_unstored_addition(). Nothing lowers it.
};

// Stores in the identity file what the host witnesses show about the recovered disk.
// `has_witness_file` means that recovery has checked it against --witness-file.
Result<WitnessedProgress> record_witness_check(const DataPaths& paths, const SharedState& shared,
                                               bool has_witness_file);

}  // namespace pagepool
