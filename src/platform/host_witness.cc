#include "platform/host_witness.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <tuple>

#include "base/checksum.h"
#include "base/log.h"
#include "platform/file_attributes.h"

namespace pagepool {
namespace {

constexpr const char* kCopiedWitnessDirectory = "/var/tmp/";
// Per user and directory. Nothing else removes the files of an instance that no longer exists.
constexpr std::size_t kMaxWitnessFileCount = 1024;

// Every user can write both directories, so each has its own names.
struct WitnessName {
  FileAttributes owner;  // Root acts for the owner of the data directory.
  std::string user_prefix;
  std::vector<std::string> file_names;  // Hard links of one file, for each path of the directory.
};

Result<WitnessName> make_witness_name(const HostWitnessKey& key) {
  WitnessName name;
  PAGEPOOL_ASSIGN(name.owner, get_file_attributes(key.data_directory));
  if (::geteuid() != 0) name.owner.user_id = ::geteuid();
  std::error_code error;
  const std::string path = std::filesystem::canonical(key.data_directory, error);
  if (error) return make_system_error(error.value(), "cannot resolve '{}'", key.data_directory);
  name.user_prefix = fmt::format("pagepool-witness-{}-", name.owner.user_id);
  const auto add_file_name = [&](const std::string& directory) {
    name.file_names.push_back(fmt::format("{}{}-{:08x}", name.user_prefix, key.instance_id,
                                          compute_crc32c(std::as_bytes(std::span(directory)))));
  };
  add_file_name(path);
  if (!key.configured_directory.empty() && key.configured_directory != path)
    add_file_name(key.configured_directory);
  return name;
}

Result<File> open_witness_file(const std::string& path, std::uint32_t user_id) {
  File file(FileDescriptor(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)),
            path);
  if (file.get_descriptor() < 0) return make_system_error(errno, "cannot open '{}'", path);
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  if (!S_ISREG(attributes.mode) || (attributes.user_id != user_id && attributes.user_id != 0))
    return make_error(ErrorCode::kPermissionDenied, "'{}' is no file of uid={}", path, user_id);
  return file;
}

// At the limit, keeps the newer half and the files of running servers.
void remove_oldest_witness_files(const std::string& directory, const WitnessName& name) {
  std::vector<std::string> names = list_directory(directory).value_or(std::vector<std::string>());
  std::erase_if(names, [&](const auto& other) { return !other.starts_with(name.user_prefix); });
  if (names.size() < kMaxWitnessFileCount) return;
  std::vector<std::pair<std::filesystem::file_time_type, std::string>> files;
  files.reserve(names.size());
  for (const std::string& other : names) {
    std::error_code error;
    files.emplace_back(std::filesystem::last_write_time(directory + other, error), other);
  }
  std::sort(files.begin(), files.end());
  files.resize(files.size() - kMaxWitnessFileCount / 2);
  for (const auto& [time, other] : files) {
    const Result<File> file = open_witness_file(directory + other, name.owner.user_id);
    if (file && !file->is_locked_by_others().value_or(true)) ::unlink(file->get_path().c_str());
  }
}

Status install_witness_file(const File& file, const std::string& path, const FileAttributes& owner,
                            const HostWitnessRecord& record) {
  PAGEPOOL_TRY(file.write_at(0, std::as_bytes(std::span(&record, 1))));
  PAGEPOOL_TRY(file.try_lock(File::LockMode::kShared));
  PAGEPOOL_TRY(copy_file_owner(owner, file));
  if (::rename(file.get_path().c_str(), path.c_str()) == 0) return {};
  return make_system_error(errno, "cannot replace '{}'", path);
}

void log_witness_failure(const Error& error) {
  log_warning("{}; without --witness-file, a rollback of the data directory can go undetected",
              error.message);
}

// Returns the paths in `directory`, whether or not they exist.
std::vector<std::string> list_witness_paths(const std::string& directory, const WitnessName& name) {
  std::vector<std::string> paths;
  paths.reserve(name.file_names.size());
  for (const std::string& file_name : name.file_names) paths.push_back(directory + file_name);
  return paths;
}

Result<File> create_witness_file(const std::string& directory, const HostWitnessKey& key,
                                 const HostWitnessRecord& record) {
  PAGEPOOL_ASSIGN(const WitnessName name, make_witness_name(key));
  const std::string path = directory + name.file_names.front();
  std::string staging_path = path + ".XXXXXX";
  FileDescriptor descriptor(::mkostemp(staging_path.data(), O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(errno, "cannot create '{}'", path);
  File file(std::move(descriptor), staging_path);
  if (const Status status = install_witness_file(file, path, name.owner, record); !status) {
    ::unlink(staging_path.c_str());
    return Failure(status.error());
  }
  if (name.file_names.size() > 1) {
    const std::string link_path = directory + name.file_names.back();
    if (::link(path.c_str(), staging_path.c_str()) != 0 ||
        ::rename(staging_path.c_str(), link_path.c_str()) != 0) {
      log_witness_failure(make_system_error(errno, "cannot create '{}'", link_path).value());
      ::unlink(staging_path.c_str());
    }
  }
  remove_oldest_witness_files(directory, name);
  return File(FileDescriptor(file.release_descriptor()), path);
}

}  // namespace

HostWitness HostWitness::create(const HostWitnessKey& key, HostWitnessRecord record) {
  HostWitness witness;
  const Result<File> mapped = create_witness_file(kMappedWitnessDirectory, key, record);
  if (!mapped) log_witness_failure(mapped.error());
  if (const Result<WitnessName> name = make_witness_name(key); mapped && name)
    witness.mapped_paths_ = list_witness_paths(kMappedWitnessDirectory, *name);
  if (const Status status = mapped ? witness.map_file(*mapped) : witness.map_file({}); !status)
    log_witness_failure(status.error());
  if (Result<File> copy = create_witness_file(kCopiedWitnessDirectory, key, record)) {
    witness.copy_ = std::move(*copy);
  } else {
    log_witness_failure(copy.error());
  }
  if (witness.mapping_) witness.mapping_->epoch = record.epoch;
  witness.store_acknowledged_lsn(record.acknowledged_lsn);
  return witness;
}

// Maps anonymous memory if `file` is not open. The mapping keeps the lock of `file`.
Status HostWitness::map_file(const File& file) {
  static_assert(sizeof(MappedRecord) == sizeof(HostWitnessRecord));
  const int descriptor = file.get_descriptor();
  void* address = ::mmap(nullptr, sizeof(MappedRecord), PROT_READ | PROT_WRITE,
                         MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map the host witness");
  mapping_ = {static_cast<MappedRecord*>(address),
              [](MappedRecord* record) { ::munmap(record, sizeof(MappedRecord)); }};
  return {};
}

Status HostWitness::write_copy() const {
  const HostWitnessRecord record{mapping_->epoch, get_acknowledged_lsn()};
  return copy_.write_at(0, std::as_bytes(std::span(&record, 1)));
}

Status HostWitness::update_copy(std::uint64_t min_lsn) const {
  if (!mapping_) return {};
  if (HostWitnessRecord stored;
      copy_.read_at(0, std::as_writable_bytes(std::span(&stored, 1))) &&
      (stored.acknowledged_lsn == get_acknowledged_lsn() || stored.acknowledged_lsn >= min_lsn)) {
    return {};
  }
  return write_copy();
}

// It always writes, because a failed sync leaves the cached page clean.
Status HostWitness::sync_copy(bool includes_name) const {
  if (!has_copy()) return {};
  PAGEPOOL_TRY(write_copy());
  PAGEPOOL_TRY(copy_.sync_data());
  if (!includes_name) return {};
  const Result<File> directory = File::open_path(kCopiedWitnessDirectory, O_RDONLY | O_DIRECTORY);
  return directory ? directory->sync_data() : Status();  // It may lack read permission.
}

void HostWitness::remove_mapped_file() const {
  if (!mapped_paths_.empty() && update_copy() &&
      get_file_attributes(copy_).value_or(FileAttributes()).link_count != 0) {
    for (const std::string& path : mapped_paths_) ::unlink(path.c_str());
  }
}

StoredHostWitness read_host_witness(const HostWitnessKey& key) {
  StoredHostWitness stored;
  const Result<WitnessName> name = make_witness_name(key);
  if (!name) return stored;
  std::vector<std::string> paths = list_witness_paths(kMappedWitnessDirectory, *name);
  std::ranges::copy(list_witness_paths(kCopiedWitnessDirectory, *name), std::back_inserter(paths));
  for (const std::string& path : paths) {
    const Result<File> file = open_witness_file(path, name->owner.user_id);
    HostWitnessRecord record;
    if (!file || !file->read_at(0, std::as_writable_bytes(std::span(&record, 1)))) continue;
    stored.paths.push_back(file->get_path());
    if (std::tie(record.epoch, record.acknowledged_lsn) >
        std::tie(stored.record.epoch, stored.record.acknowledged_lsn)) {
      stored.record = record;
    }
  }
  return stored;
}

Status remove_host_witness(const HostWitnessKey& key) {
  for (const std::string& path : read_host_witness(key).paths) {
    if (::unlink(path.c_str()) != 0 && errno != ENOENT)
      return make_system_error(errno, "cannot remove '{}'", path);
  }
  return {};
}

}  // namespace pagepool
