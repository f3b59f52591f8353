#include "fault_file_system/volatile_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <random>

#include "base/check.h"

namespace pagepool {
namespace {

int convert_result(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

struct stat get_attributes(const FileDescriptor& descriptor) {
  struct stat attributes {};
  PAGEPOOL_CHECK(::fstat(descriptor.get(), &attributes) == 0, "fstat: errno={}", errno);
  return attributes;
}

}  // namespace

int VolatileDisk::open_file(OpenFile& file, int flags, mode_t mode) {
  return change_metadata([&] {
    const int access_mode = (flags & O_DIRECTORY) != 0 ? O_RDONLY : O_RDWR;
    const int descriptor = ::open(get_backing_path(file.path).c_str(),
                                  access_mode | (flags & (O_CREAT | O_EXCL | O_TRUNC)), mode);
    if (descriptor < 0) return -1;
    file.descriptor = FileDescriptor(descriptor);
    file.inode = get_attributes(file.descriptor).st_ino;
    file.power_loss_count = power_loss_count_;
    // The kernel passes O_CREAT only for a file that does not exist.
    if ((flags & O_CREAT) != 0) unsynced_entries_.insert(file.path);
    return 0;
  });
}

int VolatileDisk::read_file(const OpenFile& file, std::span<char> buffer, off_t offset_bytes) {
  const std::lock_guard lock(mutex_);
  if (is_revoked(file)) return -EIO;
  return convert_result(::pread(file.descriptor.get(), buffer.data(), buffer.size(), offset_bytes));
}

int VolatileDisk::write_file(const OpenFile& file, std::span<const char> buffer, off_t offset_bytes,
                             bool is_durable) {
  const std::lock_guard lock(mutex_);
  if (is_revoked(file)) return -EIO;
  const int descriptor = file.descriptor.get();
  UnsyncedFile& unsynced = unsynced_files_[file.inode];
  if (!unsynced.descriptor.is_valid()) unsynced.descriptor = FileDescriptor(::dup(descriptor));
  for (off_t sector_offset = offset_bytes - offset_bytes % kSectorSizeBytes;
       sector_offset < offset_bytes + std::ssize(buffer); sector_offset += kSectorSizeBytes) {
    if (is_durable) {
      unsynced.durable_sectors.erase(sector_offset);
    } else if (const auto [sector, is_new] = unsynced.durable_sectors.try_emplace(sector_offset);
               is_new &&
               ::pread(descriptor, sector->second.data(), kSectorSizeBytes, sector_offset) < 0) {
      return -errno;
    }
  }
  return convert_result(::pwrite(descriptor, buffer.data(), buffer.size(), offset_bytes));
}

int VolatileDisk::sync_file(const OpenFile& file) {
  const std::lock_guard lock(mutex_);
  if (is_revoked(file)) return -EIO;
  std::erase_if(unsynced_files_,
                [&](const auto& entry) { return shares_flushes_ || entry.first == file.inode; });
  return 0;
}

void VolatileDisk::discard_unsynced_data(const OpenFile& file) {
  const std::lock_guard lock(mutex_);
  std::erase_if(unsynced_files_, [&](const auto& entry) {
    if (!shares_flushes_ && entry.first != file.inode) return false;
    revert_sectors(entry.second, [] { return true; });
    return true;
  });
}

void VolatileDisk::share_flushes() {
  const std::lock_guard lock(mutex_);
  shares_flushes_ = true;
}

int VolatileDisk::create_directory(const std::string& path, mode_t mode) {
  return change_metadata([&] {
    if (::mkdir(get_backing_path(path).c_str(), mode) != 0) return -1;
    unsynced_entries_.insert(path);
    return 0;
  });
}

int VolatileDisk::sync_directory(const std::string& path) {
  return change_metadata([&] {
    std::erase_if(unsynced_entries_,
                  [&](const std::filesystem::path& entry) { return entry.parent_path() == path; });
    return 0;
  });
}

int VolatileDisk::change_metadata(const std::function<int()>& system_call) {
  const std::lock_guard lock(mutex_);
  return has_power_ ? convert_result(system_call()) : -EIO;
}

void VolatileDisk::cut_power(std::uint64_t seed) {
  const std::lock_guard lock(mutex_);
  has_power_ = false;
  ++power_loss_count_;
  constexpr std::array kLossProbabilities = {1.0, 0.5, 0.05, 0.0};
  std::bernoulli_distribution distribution(kLossProbabilities.at(seed % kLossProbabilities.size()));
  std::mt19937_64 generator(seed);
  const auto is_lost = [&] { return distribution(generator); };
  for (const auto& [inode, file] : unsynced_files_) revert_sectors(file, is_lost);
  for (const std::string& path : unsynced_entries_) {
    if (is_lost()) std::filesystem::remove_all(get_backing_path(path));
  }
  unsynced_files_.clear();
  unsynced_entries_.clear();
}

void VolatileDisk::restore_power() {
  const std::lock_guard lock(mutex_);
  has_power_ = true;
}

void VolatileDisk::revert_sectors(const UnsyncedFile& file, const std::function<bool()>& is_lost) {
  const off_t file_size_bytes = get_attributes(file.descriptor).st_size;
  for (const auto& [offset_bytes, contents] : file.durable_sectors) {
    if (offset_bytes >= file_size_bytes || !is_lost()) continue;
    const off_t size_bytes = std::min(kSectorSizeBytes, file_size_bytes - offset_bytes);
    const ssize_t result =
        ::pwrite(file.descriptor.get(), contents.data(), size_bytes, offset_bytes);
    PAGEPOOL_CHECK(result == size_bytes, "pwrite(offset_bytes={}): errno={}", offset_bytes, errno);
  }
}

}  // namespace pagepool
