// platform/file.h on the simulated disk.

#include <cerrno>
#include <filesystem>

#include "platform/atomic.h"
#include "platform/confined_path.h"
#include "platform/extent_cache.h"
#include "platform/file_extents.h"
#include "platform/pinned_path.h"
#include "simulation/descriptors.h"
#include "simulation/disk.h"

namespace pagepool {

using namespace std::chrono_literals;
using simulation::get_disk;
using simulation::get_kernel_object;
using simulation::get_scheduler;
using simulation::Inode;
using simulation::OpenFile;

namespace {

// Runs `operation` in the middle of a blocking system call.
std::int64_t run_blocking_io(const File& file, const std::function<std::int64_t()>& operation) {
  std::int64_t result = 0;
  get_scheduler().run_system_call([&] {
    simulation::Thread& thread = *get_scheduler().get_current_thread();
    thread.referenced_file = get_kernel_object<OpenFile>(file.get_descriptor());
    sleep_for(simulation::draw_io_latency(static_cast<OpenFile&>(*thread.referenced_file)));
    result = operation();
    thread.referenced_file.reset();
  });
  return result;
}

// The root directory's path is empty.
std::string normalize_path(const std::string& path) {
  return simulation::get_parent_path((std::filesystem::path(path) / "").lexically_normal());
}

}  // namespace

Result<File> File::open_path(const std::string& path, int flags, unsigned /*permissions*/) {
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
  auto& entries = get_disk().entries;
  const std::string normal_path = normalize_path(path);
  if (!entries.contains(normal_path)) {
    if ((flags & O_CREAT) == 0 || !entries.contains(simulation::get_parent_path(normal_path))) {
      return make_system_error(ENOENT, "cannot open '{}'", path);
    }
    entries[normal_path] = get_disk().create_inode(normal_path);
  } else if ((flags & O_EXCL) != 0) {
    return make_system_error(EEXIST, "cannot open '{}'", path);
  }
  if ((flags & O_TRUNC) != 0) entries[normal_path]->set_size(0);
  const auto file = std::make_shared<OpenFile>(entries[normal_path], flags);
  file->path = normal_path;
  return File(simulation::add_descriptor(file), normal_path);
}

Result<File> File::open_child(const std::string& name, int flags) const {
  Result<File> file =
      open_path(get_kernel_object<OpenFile>(get_descriptor())->path + "/" + name, flags);
  if (file) get_kernel_object<OpenFile>(file->get_descriptor())->is_opened_as_child = true;
  return file;
}

Status File::read_at(std::uint64_t offset_bytes, std::span<std::byte> buffer) const {
  const Inode& inode = *get_kernel_object<OpenFile>(get_descriptor())->inode;
  const std::int64_t result =
      run_blocking_io(*this, [&] { return inode.read_bytes(offset_bytes, buffer); });
  if (result < 0) return make_system_error(EIO, "cannot read '{}'", path_);
  if (static_cast<std::size_t>(result) == buffer.size()) return {};
  return make_error(ErrorCode::kCorruption, "'{}' is truncated", path_);
}

Status File::write_at(std::uint64_t offset_bytes, std::span<const std::byte> buffer) const {
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
  const OpenFile& file = *get_kernel_object<OpenFile>(get_descriptor());
  if (file.inode->observe_submitted_write &&
      get_scheduler().get_current_process().name == "wal_writer") {
    file.inode->observe_submitted_write(offset_bytes, buffer);
  }
  if (run_blocking_io(*this, [&] { return file.inode->write_bytes(offset_bytes, buffer); }) < 0) {
    return make_system_error(EIO, "cannot write '{}'", path_);
  }
  return (file.flags & O_DSYNC) != 0 ? sync_data() : Status();
}

Status File::sync_data() const {
  get_scheduler().reach_preemption_point(__builtin_return_address(0));
  Inode& inode = *get_kernel_object<OpenFile>(get_descriptor())->inode;
  const simulation::Process& process = get_scheduler().get_current_process();
  if (run_blocking_io(*this, [&] { return inode.sync_data(process); }) < 0) {
    return make_system_error(EIO, "cannot sync '{}'", path_);
  }
  if (inode.is_directory) get_disk().sync_directory(path_);
  return {};
}

Status File::allocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
  Inode& inode = *get_kernel_object<OpenFile>(get_descriptor())->inode;
  run_blocking_io(*this, [&] {  // Another thread may extend the file meanwhile.
    inode.set_size(std::max(inode.get_size(), size_bytes == 0 ? 0 : offset_bytes + size_bytes));
    return 0;
  });
  return {};
}

Status File::deallocate_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
  Inode& inode = *get_kernel_object<OpenFile>(get_descriptor())->inode;
  const std::int64_t result = run_blocking_io(*this, [&]() -> std::int64_t {
    const std::uint64_t end_bytes = std::min(offset_bytes + size_bytes, inode.get_size());
    if (offset_bytes >= end_bytes) return 0;
    return inode.write_bytes(offset_bytes, std::vector<std::byte>(end_bytes - offset_bytes));
  });
  if (result < 0) return make_system_error(EIO, "cannot free a range of '{}'", path_);
  return {};
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it implements platform/file.h.
Result<DiskSpace> File::get_disk_space() const {
  // At times the disk looks almost full, so that the spare file shrinks beside rounds and sweeps.
  if (!get_scheduler().draw_boolean(0.2)) return DiskSpace{kGiB, kGiB};
  return DiskSpace{get_scheduler().draw_element<std::uint64_t>({0, 64, 128, 256, 512}) * kKiB};
}

Result<UnreservedRanges> find_unreserved_ranges(const File& file, FileRange /*range*/) {
  return make_system_error(EOPNOTSUPP, "cannot list the extents of '{}'", file.get_path());
}

Status allocate_divisible_range(const File& file, FileRange range, std::uint64_t /*unit_bytes*/) {
  return file.allocate_range(range.offset_bytes, range.size_bytes);
}

void commit_freed_space(const std::string& /*directory_path*/) {}

ExtentCache::ExtentCache(const File& /*file*/) {}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it implements extent_cache.h.
bool ExtentCache::may_block(int /*descriptor*/, FileRange /*range*/) const { return false; }

bool needs_space_for_extents(const File& /*file*/) { return false; }
std::uint64_t count_extents(const File& /*file*/) { return 0; }
bool is_copy_on_write(const File& /*file*/) { return false; }

void disable_copy_on_write(const File& /*file*/) {}

Status File::set_size(std::uint64_t size_bytes) const {
  Inode& inode = *get_kernel_object<OpenFile>(get_descriptor())->inode;
  run_blocking_io(*this, [&] {
    inode.set_size(size_bytes);
    return 0;
  });
  return {};
}

Result<std::uint64_t> File::get_size() const {
  return get_kernel_object<OpenFile>(get_descriptor())->inode->get_size();
}

Result<bool> File::try_lock(LockMode mode, std::uint32_t lock_index) const {
  OpenFile& file = *get_kernel_object<OpenFile>(get_descriptor());
  if (file.has_conflicting_lock(mode, lock_index)) return false;
  file.locks[lock_index] = mode;
  return true;
}

Result<bool> File::is_locked_by_others(std::uint32_t lock_index) const {
  return get_kernel_object<OpenFile>(get_descriptor())
      ->has_conflicting_lock(LockMode::kExclusive, lock_index);
}

Result<std::optional<std::uint32_t>> File::find_lock_of_others(std::uint32_t min_lock_index) const {
  const OpenFile& file = *get_kernel_object<OpenFile>(get_descriptor());
  for (const OpenFile* other : file.inode->open_files) {
    const auto lock = other->locks.lower_bound(min_lock_index);
    if (other != &file && lock != other->locks.end()) return lock->first;
  }
  return std::nullopt;
}

Result<FileAttributes> get_file_attributes(const std::string& path) {
  const auto entry = get_disk().entries.find(normalize_path(path));
  if (entry == get_disk().entries.end()) return make_system_error(ENOENT, "cannot find '{}'", path);
  return FileAttributes{.identity = {std::hash<std::string>()(entry->first)},
                        .size_bytes = entry->second->get_size()};
}

Result<FileAttributes> get_file_attributes(const File& file) {
  return get_file_attributes(file.get_path());
}

// The simulation has one user, and only the instance changes its files.
Status copy_file_owner(const FileAttributes& /*reference*/, const File& /*file*/) { return {}; }
bool is_file_unlinked(const File& /*file*/) { return false; }

Status check_recorded_path(const std::string& /*path*/) { return {}; }

Status create_symbolic_link(const std::string& /*target*/, const std::string& path) {
  return make_system_error(EPERM, "cannot create the link '{}'", path);
}

Result<PinnedPath> PinnedPath::create(const std::string& path, int flags) {
  PAGEPOOL_ASSIGN(File file, File::open_path(path, flags));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  PinnedPath pin;
  pin.target_ = std::make_shared<const Target>(Target{std::move(file), attributes});
  return pin;
}

Status create_directory(const std::string& path) {
  for (std::string prefix = path; !prefix.empty(); prefix = simulation::get_parent_path(prefix)) {
    get_disk().entries.try_emplace(prefix, std::make_shared<Inode>()).first->second->is_directory =
        true;
  }
  return {};
}

Result<std::vector<std::string>> list_directory(const std::string& path) {
  if (!get_disk().entries.contains(path))
    return make_system_error(ENOENT, "cannot list '{}'", path);
  std::vector<std::string> names;
  for (const auto& [entry_path, inode] : get_disk().entries) {
    if (simulation::get_parent_path(entry_path) == path) {
      names.push_back(entry_path.substr(path.size() + 1));
    }
  }
  return names;
}

Status remove_file(const std::string& path) {
  reach_preemption_point();
  get_scheduler().run_unreferenced_call([&] {
    // It can wait for the directory's lock, also beyond the replacement of a killed caller.
    if (get_scheduler().draw_boolean(0.2)) sleep_for(get_scheduler().draw_duration(1ms, 50ms));
    get_disk().entries.erase(path);
  });
  return {};
}

Status rename_file(const std::string& old_path, const std::string& new_path) {
  reach_preemption_point();
  auto entry = get_disk().entries.extract(old_path);
  if (entry.empty()) return make_system_error(ENOENT, "cannot rename '{}'", old_path);
  get_disk().entries[new_path] = entry.mapped();
  get_disk().renamed_paths[old_path] = new_path;
  return {};
}

}  // namespace pagepool
