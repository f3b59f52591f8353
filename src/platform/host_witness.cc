#include "platform/host_witness.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "platform/host_witness_files.h"
#include "platform/state_directory.h"

namespace pagepool {
namespace {

void log_witness_failure(const Error& error) {
  log_warning("{}; without --witness-file, a rollback of the data directory can go undetected",
              error.message);
}

// Returns the mapped files first. Containers often share only /dev/shm, so a mapped file from
// another state directory yields to a copy.
std::vector<WitnessFile> read_own_witness_files(const HostWitnessName& name) {
  std::vector<WitnessFile> copies;
  for (const std::string& directory : name.copy_directories)
    std::ranges::move(read_witness_files(directory, name), std::back_inserter(copies));
  std::vector<WitnessFile> files = read_witness_files(kMappedWitnessDirectory, name);
  std::erase_if(files, [&](const WitnessFile& file) {
    return !copies.empty() && file.has_other_data_directory(name) &&
           file.block.origin.state_directory_id != name.origin.state_directory_id;
  });
  std::ranges::move(copies, std::back_inserter(files));
  return files;
}

// Taking the names later, when that server stops, would make its next start fail.
Status check_state_directory_is_unshared(const HostWitnessName& name) {
  for (const WitnessFile& file : read_witness_files(name.copy_directories.front(), name))
    PAGEPOOL_TRY(file.check_is_replaceable(name));
  // That server may not have created its copy yet.
  for (const WitnessFile& file : read_witness_files(kMappedWitnessDirectory, name)) {
    if (file.block.origin.state_directory_id == name.origin.state_directory_id)
      PAGEPOOL_TRY(file.check_is_replaceable(name));
  }
  return {};
}

void remove_witness_files(const std::vector<WitnessFile>& files, const HostWitnessName& name) {
  for (const WitnessFile& file : files) {
    if (file.check_is_replaceable(name)) ::unlink(file.path.c_str());
  }
}

}  // namespace

HostWitness HostWitness::create(const HostWitnessKey& key, HostWitnessRecord record) {
  const auto try_create = [&]() -> Result<HostWitness> {
    HostWitness witness;
    std::ignore = create_state_directory(key.state_directory);  // replace_copy() reports it.
    PAGEPOOL_ASSIGN(witness.name_, make_witness_name(key));
    PAGEPOOL_TRY(check_state_directory_is_unshared(witness.name_));
    witness.epoch_ = record.epoch;
    Result<File> file = replace_witness_file(kMappedWitnessDirectory, witness.name_,
                                             witness.make_block(record.acknowledged_lsn));
    if (!file) log_witness_failure(file.error());
    if (file) witness.mapped_file_ = get_file_attributes(*file).value_or(FileAttributes());
    PAGEPOOL_ASSIGN(witness.mapping_, map_record(std::move(file).value_or(File())));
    witness.store_acknowledged_lsn(record.acknowledged_lsn);
    return witness;
  };
  return try_create().or_else(log_witness_failure).value_or(HostWitness());
}

Result<std::shared_ptr<HostWitness::MappedRecord>> HostWitness::map_record(const File& file) {
  static_assert(sizeof(MappedRecord) == sizeof(HostWitnessRecord));
  const int descriptor = file.get_descriptor();
  void* address = ::mmap(nullptr, sizeof(MappedRecord), PROT_READ | PROT_WRITE,
                         MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map the host witness");
  return std::shared_ptr<MappedRecord>(static_cast<MappedRecord*>(address), [](auto* record) {
    ::munmap(record, sizeof(MappedRecord));
  });
}

Result<bool> HostWitness::repair_mapped_file() {
  if (!is_enabled() || has_witness_names(kMappedWitnessDirectory, name_, mapped_file_))
    return false;
  PAGEPOOL_ASSIGN(const File file, replace_witness_file(kMappedWitnessDirectory, name_,
                                                        make_block(get_acknowledged_lsn())));
  PAGEPOOL_ASSIGN(recreated_mapping_, map_record(file));
  PAGEPOOL_ASSIGN(mapped_file_, get_file_attributes(file));
  return true;
}

Result<File> HostWitness::replace_copy(std::span<const std::byte> contents, bool is_durable) const {
  PAGEPOOL_TRY(create_state_directory(get_state_directory()));
  PAGEPOOL_ASSIGN(File copy,
                  replace_witness_file(get_state_directory(), name_, contents, is_durable));
  for (const std::string& directory : std::span(name_.copy_directories).subspan(1))
    remove_witness_files(read_witness_files(directory, name_), name_);
  return copy;
}

bool HostWitness::is_copy_linked(const File& copy) const {
  const Result<FileAttributes> attributes = get_file_attributes(copy);
  return attributes && has_witness_names(get_state_directory(), name_, *attributes);
}

void HostWitness::store_final_record(bool is_copy_writable) {
  if (!is_enabled()) return;
  const HostWitnessRecord record{epoch_, get_acknowledged_lsn()};
  const std::vector<WitnessFile> copies = read_witness_files(get_state_directory(), name_);
  const auto is_current = [&](const WitnessFile& file) { return file.block.record == record; };
  if (std::cmp_equal(std::ranges::count_if(copies, is_current), name_.file_names.size()) ||
      (is_copy_writable && replace_copy(record.acknowledged_lsn))) {
    remove_witness_files(read_witness_files(kMappedWitnessDirectory, name_), name_);
  } else {
    std::ignore = repair_mapped_file();
  }
}

void HostWitness::prepare_restart() {
  if (!is_enabled()) return;
  std::ignore = repair_mapped_file();
  const HostWitnessRecord record{epoch_, get_acknowledged_lsn()};
  if (std::ranges::any_of(read_witness_files(get_state_directory(), name_),
                          [&](const WitnessFile& file) { return file.block.record > record; })) {
    std::ignore = replace_copy(record.acknowledged_lsn);
  }
}

StoredHostWitness read_host_witness(const HostWitnessKey& key) {
  StoredHostWitness stored;
  const Result<HostWitnessName> name = make_witness_name(key);
  if (!name) return stored;
  for (const WitnessFile& file : read_own_witness_files(*name)) {
    stored.paths.push_back(file.path);
    stored.record = std::max(stored.record, file.block.record);
    if (file.is_mapped) stored.mapped_record = std::max(stored.mapped_record, file.block.record);
  }
  return stored;
}

void remove_host_witness(const HostWitnessKey& key) {
  if (const Result<HostWitnessName> name = make_witness_name(key))
    remove_witness_files(read_own_witness_files(*name), *name);
}

}  // namespace pagepool
