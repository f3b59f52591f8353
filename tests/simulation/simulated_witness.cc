// platform/host_witness.h on the simulated disk.

#include "platform/descriptor_table.h"
#include "platform/host_witness.h"
#include "platform/shared_flush.h"
#include "platform/state_directory.h"

namespace pagepool {

StoredHostWitness read_host_witness(const HostWitnessKey& /*key*/) { return {}; }
Result<bool> HostWitness::repair_mapped_file() { return false; }
Result<File> HostWitness::replace_copy(std::uint64_t /*lsn*/, bool /*is_durable*/) const {
  return File();
}
bool HostWitness::is_copy_linked(const File& /*copy*/) const { return true; }
std::string choose_state_directory(const std::string& /*data_directory*/) {
  return kSystemStateDirectory;
}
void unshare_descriptor_table(int /*kept_descriptor*/) {}
bool can_share_flush(const File& /*file*/, const FileAttributes& /*log*/,
                     SharedFlushPolicy policy) {
  return policy == SharedFlushPolicy::kOn;
}

}  // namespace pagepool
