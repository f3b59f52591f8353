#include "platform/host_witness_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>

#include "base/checksum.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "platform/file_extents.h"
#include "platform/state_directory.h"

namespace pagepool {
namespace {

// Per user and directory. Nothing else removes the files of an instance that no longer exists.
constexpr std::size_t kMaxWitnessFileCount = 1024;

std::uint32_t compute_directory_id(const FileAttributes& directory) {
  const std::array fields = {directory.device_number, directory.identity.inode_number};
  return compute_crc32c(std::as_bytes(std::span(fields))) | 1;
}

File open_without_pins(const std::string& path, int flags) {
  return {FileDescriptor(::open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC)), path};
}

Result<File> open_witness_file(const std::string& path, std::uint32_t user_id) {
  File file = open_without_pins(path, O_RDONLY | O_NOFOLLOW);
  if (file.get_descriptor() < 0) return make_system_error(errno, "cannot open '{}'", path);
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  if (!S_ISREG(attributes.mode) || (attributes.user_id != user_id && attributes.user_id != 0))
    return make_error(ErrorCode::kPermissionDenied, "'{}' is no file of uid={}", path, user_id);
  return file;
}

// At the limit, keeps the newer half and the files of running servers.
void remove_oldest_witness_files(const std::string& directory, const HostWitnessName& name) {
  std::vector<std::pair<std::filesystem::file_time_type, std::filesystem::path>> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(name.user_prefix))
      files.push_back({{}, entry->path()});
  }
  if (files.size() < kMaxWitnessFileCount) return;
  for (auto& [time, path] : files) time = std::filesystem::last_write_time(path, error);
  std::sort(files.begin(), files.end());
  files.resize(files.size() - kMaxWitnessFileCount / 2);
  for (const auto& [time, path] : files) {
    const Result<File> file = open_witness_file(path, name.owner.user_id);
    if (file && !file->is_locked_by_others().value_or(true)) ::unlink(path.c_str());
  }
}

// Afterwards the path of `staged` is the caller's to remove.
Status install_witness_file(const File& staged, const std::string& directory,
                            const HostWitnessName& name, std::span<const std::byte> contents,
                            bool is_durable) {
  std::vector<std::byte> bytes(contents.begin(), contents.end());
  bytes.resize(round_up(bytes.size(), kBlockSizeBytes));
  disable_copy_on_write(staged);
  PAGEPOOL_TRY(staged.write_at(0, bytes));
  PAGEPOOL_TRY(staged.try_lock(File::LockMode::kShared));
  PAGEPOOL_TRY(copy_file_owner(name.owner, staged));
  if (is_durable) PAGEPOOL_TRY(staged.sync_data());
  std::string previous_path;
  for (const std::string& file_name : name.file_names) {
    const std::string path = fmt::format("{}/{}", directory, file_name);
    const char* staging_path = staged.get_path().c_str();
    if ((!previous_path.empty() && ::link(previous_path.c_str(), staging_path) != 0) ||
        ::rename(staging_path, path.c_str()) != 0) {
      return make_system_error(errno, "cannot replace '{}'", path);
    }
    previous_path = path;
  }
  if (!is_durable) return {};
  const File parent = open_without_pins(directory, O_RDONLY | O_DIRECTORY);
  return parent.get_descriptor() >= 0 ? parent.sync_data() : Status();  // It may be unreadable.
}

}  // namespace

Status WitnessFile::check_is_replaceable(const HostWitnessName& name) const {
  if (!is_locked || !has_other_data_directory(name)) return {};
  return make_error(ErrorCode::kBusy,
                    "the host witness '{}' belongs to a running server of another directory at the "
                    "same path; give each its own --state-dir and /dev/shm",
                    path);
}

Result<HostWitnessName> make_witness_name(const HostWitnessKey& key) {
  HostWitnessName name;
  PAGEPOOL_ASSIGN(name.owner, get_file_attributes(key.data_directory));
  name.origin.data_directory_id = compute_directory_id(name.owner);
  if (::geteuid() != 0) name.owner.user_id = ::geteuid();
  std::error_code error;
  const std::string path = std::filesystem::canonical(key.data_directory, error);
  if (error) return make_system_error(error.value(), "cannot resolve '{}'", key.data_directory);
  name.user_prefix = fmt::format("{}{}-", kWitnessFilePrefix, name.owner.user_id);
  const auto add_file_name = [&](const std::string& directory) {
    name.file_names.push_back(fmt::format("{}{}-{:08x}", name.user_prefix, key.instance_id,
                                          compute_crc32c(std::as_bytes(std::span(directory)))));
  };
  add_file_name(path);
  if (!key.configured_directory.empty() && key.configured_directory != path)
    add_file_name(key.configured_directory);

  if (const Result<FileAttributes> directory = get_file_attributes(key.state_directory))
    name.origin.state_directory_id = compute_directory_id(*directory);
  name.copy_directories = {key.state_directory};
  for (const std::string& other : {key.previous_state_directory, {kTemporaryStateDirectory}}) {
    const auto is_same = [&](const std::string& directory) {
      return directory == other || std::filesystem::equivalent(directory, other, error);
    };
    if (!other.empty() && std::ranges::none_of(name.copy_directories, is_same))
      name.copy_directories.push_back(other);
  }
  return name;
}

std::vector<WitnessFile> read_witness_files(const std::string& directory,
                                            const HostWitnessName& name) {
  std::vector<WitnessFile> files;
  for (const std::string& file_name : name.file_names) {
    WitnessFile stored{.path = fmt::format("{}/{}", directory, file_name),
                       .is_mapped = directory == kMappedWitnessDirectory};
    const Result<File> file = open_witness_file(stored.path, name.owner.user_id);
    if (!file || ::pread(file->get_descriptor(), &stored.block, sizeof(stored.block), 0) <
                     static_cast<ssize_t>(sizeof(HostWitnessRecord))) {
      continue;
    }
    stored.is_locked = file->is_locked_by_others().value_or(false);
    files.push_back(std::move(stored));
  }
  return files;
}

bool has_witness_names(const std::string& directory, const HostWitnessName& name,
                       const FileAttributes& file) {
  return std::ranges::all_of(name.file_names, [&](const std::string& file_name) {
    const Result<FileAttributes> attributes = get_file_attributes(
        open_without_pins(fmt::format("{}/{}", directory, file_name), O_PATH | O_NOFOLLOW));
    return attributes && attributes->is_same_file(file);
  });
}

Result<File> replace_witness_file(const std::string& directory, const HostWitnessName& name,
                                  std::span<const std::byte> contents, bool is_durable) {
  for (const WitnessFile& file : read_witness_files(directory, name))
    PAGEPOOL_TRY(file.check_is_replaceable(name));
  const std::string path = fmt::format("{}/{}", directory, name.file_names.front());
  std::string staging_path = path + ".XXXXXX";
  FileDescriptor descriptor(::mkostemp(staging_path.data(), O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(errno, "cannot create '{}'", path);
  File staged(std::move(descriptor), staging_path);
  if (const Status status = install_witness_file(staged, directory, name, contents, is_durable);
      !status) {
    ::unlink(staging_path.c_str());
    return Failure(status.error());
  }
  remove_oldest_witness_files(directory, name);
  return File(FileDescriptor(staged.release_descriptor()), path);
}

}  // namespace pagepool
