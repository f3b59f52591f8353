#include "fault_file_system/operations.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <filesystem>
#include <memory>

namespace pagepool {
namespace {

using enum FaultAction;

FileSystemState& get_state() {
  return *static_cast<FileSystemState*>(fuse_get_context()->private_data);
}

OpenFile& get_file(const fuse_file_info* info) { return *std::bit_cast<OpenFile*>(info->fh); }

// The part of an operation that a rule can alter.
struct Access {
  off_t offset_bytes = 0;
  std::size_t size_bytes = 0;
  bool is_interrupted = false;  // The power fails before anything becomes durable.
};

int run_with_faults(FileOperation operation, const OpenFile& file, Access access,
                    const std::function<int(const Access&)>& execute) {
  auto& [rules, disk] = get_state();
  FaultRule* rule = rules.fire_rule(operation, file.path);
  if (rule == nullptr) return execute(access);
  int result = static_cast<int>(access.size_bytes);
  switch (rule->action) {
    case kDelay:
    case kThrottle:
      rules.wait_for_delay(*rule, access.size_bytes);
      return execute(access);
    case kDelayReply:
      result = execute(access);
      rules.wait_for_delay(*rule, access.size_bytes);
      return result;
    case kFail:
      if (operation == FileOperation::kSync) disk.discard_unsynced_data(file);
      return -static_cast<int>(rule->argument);
    case kFailSlowly:
      rules.wait_for_delay(*rule, access.size_bytes);
      return -EIO;
    case kFailAt:
      return static_cast<std::size_t>(rule->argument - access.offset_bytes) < access.size_bytes
                 ? -EIO
                 : execute(access);
    case kTear:
      access.size_bytes = std::min<std::size_t>(access.size_bytes, rule->argument);
      execute(access);
      return result;
    case kMisplace:
      access.offset_bytes += rule->argument;
      return execute(access);
    case kCutPower:
      access.is_interrupted = true;
      execute(access);
      disk.cut_power(rule->argument);
      rules.finish_power_loss();
      break;
  }
  return -EIO;
}

int handle_read(const char* /*path*/, char* buffer, std::size_t size_bytes, off_t offset_bytes,
                fuse_file_info* info) {
  const OpenFile& file = get_file(info);
  return run_with_faults(
      FileOperation::kRead, file, {offset_bytes, size_bytes}, [&](const Access& access) {
        return get_state().disk.read_file(file, {buffer, access.size_bytes}, access.offset_bytes);
      });
}

int handle_write(const char* /*path*/, const char* buffer, std::size_t size_bytes,
                 off_t offset_bytes, fuse_file_info* info) {
  const OpenFile& file = get_file(info);
  // With direct_io, the kernel reports O_DSYNC and RWF_DSYNC here and sends no separate sync.
  const bool is_durable = (info->flags & O_DSYNC) != 0;
  return run_with_faults(
      FileOperation::kWrite, file, {offset_bytes, size_bytes}, [&](const Access& access) {
        return get_state().disk.write_file(file, {buffer, access.size_bytes}, access.offset_bytes,
                                           is_durable && !access.is_interrupted);
      });
}

int handle_sync(const char* /*path*/, int /*is_data_only*/, fuse_file_info* info) {
  const OpenFile& file = get_file(info);
  return run_with_faults(FileOperation::kSync, file, {}, [&](const Access& access) {
    return access.is_interrupted ? -EIO : get_state().disk.sync_file(file);
  });
}

int change_metadata(const std::function<int()>& system_call) {
  return get_state().disk.change_metadata(system_call);
}

int handle_allocate(const char* /*path*/, int mode, off_t offset_bytes, off_t size_bytes,
                    fuse_file_info* info) {
  const OpenFile& file = get_file(info);
  return run_with_faults(FileOperation::kAllocate, file, {}, [&](const Access& /*access*/) {
    return change_metadata(
        [&] { return ::fallocate(file.descriptor.get(), mode, offset_bytes, size_bytes); });
  });
}

int handle_truncate(const char* path, off_t size_bytes, fuse_file_info* info) {
  return change_metadata([&] {
    return info != nullptr ? ::ftruncate(get_file(info).descriptor.get(), size_bytes)
                           : ::truncate(get_backing_path(path).c_str(), size_bytes);
  });
}

int handle_create(const char* path, mode_t mode, fuse_file_info* info) {
  auto file = std::make_unique<OpenFile>();
  file->path = path;
  const int result = get_state().disk.open_file(*file, info->flags, mode);
  if (result == 0) info->fh = std::bit_cast<std::uint64_t>(file.release());
  info->noflush = 1;  // Otherwise close() would wait for the inode lock.
  return result;
}

int handle_open(const char* path, fuse_file_info* info) { return handle_create(path, 0, info); }

int handle_open_directory(const char* path, fuse_file_info* info) {
  info->flags |= O_DIRECTORY;
  return handle_open(path, info);
}

int handle_release(const char* /*path*/, fuse_file_info* info) {
  const std::unique_ptr<OpenFile> file(&get_file(info));
  return 0;
}

int handle_get_attributes(const char* path, struct stat* attributes, fuse_file_info* info) {
  const auto read_attributes = [&] {
    return info != nullptr ? ::fstat(get_file(info).descriptor.get(), attributes)
                           : ::lstat(get_backing_path(path).c_str(), attributes);
  };
  // A process that outlives the power must not see which entries were lost.
  return read_attributes() == 0 ? 0 : change_metadata(read_attributes);
}

int handle_read_directory(const char* /*path*/, void* buffer, fuse_fill_dir_t add_entry,
                          off_t /*offset*/, fuse_file_info* info, fuse_readdir_flags /*flags*/) {
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(get_backing_path(get_file(info).path), error)) {
    add_entry(buffer, entry.path().filename().c_str(), nullptr, 0, {});
  }
  return -error.value();
}

void* handle_init(fuse_conn_info* connection, fuse_config* config) {
  // libfuse enables FUSE_CAP_ASYNC_DIO, so an asynchronous request holds no inode lock.
  connection->max_background = kMaxConcurrentRequestCount;
  connection->congestion_threshold = kMaxConcurrentRequestCount;
  config->direct_io = 1;
  // A power loss removes entries without telling the kernel.
  config->entry_timeout = 0;
  config->use_ino = 1;
  config->hard_remove = 1;
  config->nullpath_ok = 1;
  return &get_state();
}

}  // namespace

fuse_operations make_fuse_operations() {
  fuse_operations operations{};
  operations.init = handle_init;
  operations.getattr = handle_get_attributes;
  operations.create = handle_create;
  operations.open = handle_open;
  operations.opendir = handle_open_directory;
  operations.release = operations.releasedir = handle_release;
  operations.readdir = handle_read_directory;
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fsync = handle_sync;
  operations.fallocate = handle_allocate;
  operations.truncate = handle_truncate;
  operations.fsyncdir = [](const char* /*path*/, int /*is_data_only*/, fuse_file_info* info) {
    return get_state().disk.sync_directory(get_file(info).path);
  };
  operations.mkdir = [](const char* path, mode_t mode) {
    return get_state().disk.create_directory(path, mode);
  };
  operations.mknod = [](const char* path, mode_t mode, dev_t device) {
    return change_metadata([&] { return ::mknod(get_backing_path(path).c_str(), mode, device); });
  };
  operations.chmod = [](const char* path, mode_t mode, fuse_file_info* /*info*/) {
    return change_metadata([&] { return ::chmod(get_backing_path(path).c_str(), mode); });
  };
  operations.unlink = operations.rmdir = [](const char* path) {
    return change_metadata([&] { return ::remove(get_backing_path(path).c_str()); });
  };
  operations.rename = [](const char* old_path, const char* new_path, unsigned flags) {
    return change_metadata([&] {
      return ::renameat2(AT_FDCWD, get_backing_path(old_path).c_str(), AT_FDCWD,
                         get_backing_path(new_path).c_str(), flags);
    });
  };
  operations.statfs = [](const char* /*path*/, struct statvfs* statistics) {
    return ::statvfs(".", statistics) == 0 ? 0 : -errno;
  };
  return operations;
}

}  // namespace pagepool
