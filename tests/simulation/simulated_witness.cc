// platform/host_witness.h on the simulated disk. A host has one witness, that of its instance.

#include <algorithm>
#include <cerrno>

#include "platform/aligned_buffer.h"
#include "platform/descriptor_table.h"
#include "platform/host_witness.h"
#include "platform/shared_flush.h"
#include "platform/state_directory.h"
#include "simulation/disk.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"

namespace pagepool {

using simulation::get_disk;
using simulation::get_kernel_object;
using simulation::get_scheduler;
using simulation::kStateDirectory;
using simulation::kWitnessCopyPath;
using simulation::OpenFile;

HostWitness HostWitness::create(const HostWitnessKey& key, HostWitnessRecord record) {
  HostWitness witness;
  witness.name_.copy_directories = {key.state_directory};
  witness.epoch_ = record.epoch;
  get_disk().witness_id = key.instance_id;
  witness.mapping_ = std::make_shared<MappedRecord>();
  witness.mapping_->epoch = record.epoch;
  witness.store_acknowledged_lsn(record.acknowledged_lsn);
  get_disk().read_mapped_witness = [mapping = witness.mapping_] {
    return HostWitnessRecord{mapping->epoch, mapping->acknowledged_lsn.load()};
  };
  return witness;
}

// NOLINTBEGIN(readability-convert-member-functions-to-static): they implement host_witness.h.
Result<bool> HostWitness::repair_mapped_file() { return false; }

bool HostWitness::is_copy_linked(const File& copy) const {
  const OpenFile& file = *get_kernel_object<OpenFile>(copy.get_descriptor());
  get_scheduler().run_system_call([&] { sleep_for(simulation::draw_io_latency(file)); });
  const auto entry = get_disk().entries.find(kWitnessCopyPath);
  return entry != get_disk().entries.end() && entry->second == file.inode;
}
// NOLINTEND(readability-convert-member-functions-to-static)

Result<File> HostWitness::replace_copy(std::span<const std::byte> contents,
                                       bool /*is_durable*/) const {
  if (get_disk().rejects_witness_creation)
    return make_system_error(EROFS, "cannot create '{}'", kWitnessCopyPath);
  const std::string staging_path =
      fmt::format("{}.{}", kWitnessCopyPath, ++get_scheduler().counters["witness replacements"]);
  PAGEPOOL_ASSIGN(File copy, File::open_path(staging_path, O_RDWR | O_CREAT | O_EXCL));
  const auto inode = get_kernel_object<OpenFile>(copy.get_descriptor())->inode;
  inode->is_discarded_by_any_sync = true;
  inode->observe_submitted_write = get_disk().observe_witness_write;
  std::vector<std::byte> bytes(contents.begin(), contents.end());
  bytes.resize(round_up(bytes.size(), kBlockSizeBytes));
  PAGEPOOL_TRY(copy.write_at(0, bytes));
  PAGEPOOL_TRY(copy.sync_data());
  PAGEPOOL_TRY(rename_file(staging_path, kWitnessCopyPath));
  PAGEPOOL_TRY(sync_directory(kStateDirectory));
  return File(FileDescriptor(copy.release_descriptor()), kWitnessCopyPath);
}

StoredHostWitness read_host_witness(const HostWitnessKey& key) {
  const simulation::Disk& disk = get_disk();
  StoredHostWitness stored;
  if (key.instance_id != disk.witness_id) return stored;
  if (disk.read_mapped_witness) stored.record = stored.mapped_record = disk.read_mapped_witness();
  const auto entry = disk.entries.find(kWitnessCopyPath);
  if (entry == disk.entries.end()) return stored;
  stored.paths.emplace_back(kWitnessCopyPath);
  const auto copy = load_record<HostWitnessRecord>(entry->second->get_contents());
  stored.record = std::max(stored.record, copy);
  return stored;
}

std::string choose_state_directory(const std::string& /*data_directory*/) {
  return kStateDirectory;
}

// The lock releaser of a killed process has the same effect.
void unshare_descriptor_table(int /*kept_descriptor*/) {}

bool can_share_flush(const File& file, const FileAttributes& /*log*/, SharedFlushPolicy policy) {
  return policy != SharedFlushPolicy::kOff &&
         get_kernel_object<OpenFile>(file.get_descriptor())->inode->write_cache != nullptr;
}

}  // namespace pagepool
