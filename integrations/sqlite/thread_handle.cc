#include "sqlite/thread_handle.h"

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <system_error>

#include "platform/creation_time.h"

namespace pagepool::sqlite {

struct ServerHandles {
  std::string socket_path;
  // The handle of an ended thread has no slot, and serves the next thread with the same id.
  std::map<std::thread::id, Handle> handles;
  CreationTime directory_creation_time;  // The same for all of `handles`.
};

namespace {

using ServerTable = std::map<std::string, std::weak_ptr<ServerHandles>>;
constinit ServerTable* servers = nullptr;  // Never destroyed: atexit handlers may use SQLite.

CreationTime get_directory_creation_time(const Handle& handle) {
  const Result<CreationTime> time = get_creation_time(open_volume_directory(handle).get());
  if (!time) throw std::runtime_error(time.error().message);
  return *time;
}

std::pair<dev_t, ino_t> get_directory_inode(const Handle& handle) {
  const FileDescriptor directory = open_volume_directory(handle);
  struct stat status {};
  if (::fstat(directory.get(), &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot identify the volume directory");
  }
  return {status.st_dev, status.st_ino};
}

}  // namespace

FileDescriptor open_volume_directory(const Handle& handle) {
  int descriptor = -1;
  throw_on_error(pagepool_open_lock_descriptor(handle.get(), &descriptor));
  return FileDescriptor(descriptor);
}

ThreadHandle::ThreadHandle(const std::string& socket_path) {
  const std::lock_guard lock(table_mutex);
  if (servers == nullptr) servers = new ServerTable;
  std::weak_ptr<ServerHandles>& entry = (*servers)[socket_path];
  server_ = entry.lock();
  if (!server_) entry = server_ = std::make_shared<ServerHandles>(ServerHandles{socket_path});
}

const std::string& ThreadHandle::get_socket_path() const { return server_->socket_path; }

bool ThreadHandle::is_same_instance(const std::string& socket_path) {
  return socket_path == get_socket_path() ||
         get_directory_inode(*ThreadHandle(socket_path)) == get_directory_inode(**this);
}

void ThreadHandle::select_handle() {
  std::unique_lock lock(table_mutex);
  auto entry = server_->handles.find(std::this_thread::get_id());
  if (entry == server_->handles.end()) {
    const bool has_attached = !server_->handles.empty();
    lock.unlock();
    // A server that has crashed may be restarting, but a mistyped path should fail at once.
    const std::string& path = server_->socket_path;
    Handle handle = has_attached || std::filesystem::is_socket(path)
                        ? Handle(path, PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS)
                        : Handle(path);
    const CreationTime creation_time = get_directory_creation_time(handle);
    lock.lock();
    if (server_->handles.empty()) server_->directory_creation_time = creation_time;
    // The library makes this check for each handle, but a connection uses those of several threads.
    if (server_->directory_creation_time != creation_time) {
      throw std::runtime_error(path +
                               " now belongs to another instance or to a restored copy; close all "
                               "of this process's connections to it and open them again");
    }
    entry = server_->handles.emplace(std::this_thread::get_id(), std::move(handle)).first;
  }
  thread_id_ = entry->first;
  handle_ = &entry->second;
}

}  // namespace pagepool::sqlite
