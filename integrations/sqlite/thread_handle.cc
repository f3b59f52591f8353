#include "sqlite/thread_handle.h"

#include <pthread.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <optional>
#include <system_error>
#include <tuple>

#include "sqlite/data_directory.h"

namespace pagepool::sqlite {

// A new socket file can reuse an inode number, so this includes the time of the last change.
using SocketIdentity = std::tuple<dev_t, ino_t, time_t, long>;

struct ServerHandles {
  std::string socket_path;
  SocketIdentity socket_identity;  // Before the first attach.
  std::map<std::pair<std::thread::id, pagepool_commit_mode>, std::shared_ptr<SharedHandle>> handles;
  // Set by the first attach, and the same for all of `handles`.
  std::optional<CreationTime> directory_creation_time;
  std::atomic<Clock::time_point>
      next_wait_time;  // Until then, a call does not wait for a stopped server.
};

namespace {

// After a call has waited for the whole restart timeout, its retries and SQLite's rollbacks have
// this long to fail without waiting again.
constexpr Clock::duration kCleanupDuration = std::chrono::seconds(1);
// Restricts ServerHandles::next_wait_time to the threads that have waited.
constinit thread_local Clock::time_point thread_next_wait_time;

struct ServerTable {
  std::map<std::string, std::weak_ptr<ServerHandles>> servers;
  // An attach costs ten times as much as a short connection. One server bounds what stays open.
  std::shared_ptr<ServerHandles> retained_server;
  // Unlike a thread_local destructor, that of a key does not run in exit().
  pthread_key_t thread_exit_key = 0;
};

constinit ServerTable* server_table = nullptr;  // Never destroyed: atexit handlers may use SQLite.

void detach_thread_handles(void* /*key_value*/) {
  const std::lock_guard lock(table_mutex);
  for (const auto& [socket_path, entry] : server_table->servers) {
    const std::shared_ptr<ServerHandles> server = entry.lock();
    if (!server) continue;
    server->handles.erase({std::this_thread::get_id(), PAGEPOOL_COMMIT_DURABLE});
    server->handles.erase({std::this_thread::get_id(), PAGEPOOL_COMMIT_DEFERRED});
  }
}

// The caller holds table_mutex.
ServerTable& get_server_table() {
  if (server_table != nullptr) return *server_table;
  auto table = std::make_unique<ServerTable>();
  if (const int system_errno = ::pthread_key_create(&table->thread_exit_key, detach_thread_handles))
    throw std::system_error(system_errno, std::generic_category(), "cannot create a pthread key");
  server_table = table.release();
  return *server_table;
}

SocketIdentity get_socket_identity(const std::string& socket_path) {
  struct stat status {};
  if (::stat(socket_path.c_str(), &status) != 0) return {};
  return {status.st_dev, status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

}  // namespace

ThreadHandle::ThreadHandle(const std::string& socket_path) {
  std::shared_ptr<ServerHandles> released_server;  // Destroyed outside the mutex.
  const std::lock_guard lock(table_mutex);
  ServerTable& table = get_server_table();
  std::weak_ptr<ServerHandles>& entry = table.servers[socket_path];
  // Once all connections are closed, the next one goes to whichever server has the socket now.
  if (table.retained_server.use_count() == 1 && table.retained_server->socket_path == socket_path &&
      table.retained_server->socket_identity != get_socket_identity(socket_path)) {
    released_server = std::move(table.retained_server);
    entry.reset();
  }
  server_ = entry.lock();
  if (server_) return;
  const auto new_server = std::make_shared<ServerHandles>();
  new_server->socket_path = socket_path;
  new_server->socket_identity = get_socket_identity(socket_path);
  entry = server_ = new_server;
  std::erase_if(table.servers, [](const auto& server) { return server.second.expired(); });
  if (table.retained_server) released_server = std::move(table.retained_server);
  table.retained_server = server_;
}

const std::string& ThreadHandle::get_socket_path() const { return server_->socket_path; }

bool ThreadHandle::is_same_instance(const std::string& socket_path) {
  return socket_path == get_socket_path() ||
         get_directory_identity(ThreadHandle(socket_path)->get()) ==
             get_directory_identity((*this)->get());
}

ThreadHandle ThreadHandle::bind_lock_epoch(const std::string& socket_path) {
  ThreadHandle handle(socket_path);
  handle.last_call_ = std::make_shared<LastCall>();
  std::uint64_t lock_epoch = 0;
  throw_on_error(pagepool_get_lock_epoch(handle->get(), &lock_epoch));
  handle.set_lock_epoch(lock_epoch);
  return handle;
}

bool ThreadHandle::has_lock_epoch(std::uint64_t lock_epoch) {
  std::uint64_t current_lock_epoch = 0;
  throw_on_error(pagepool_get_lock_epoch((*this)->get(), &current_lock_epoch));
  return lock_epoch >= current_lock_epoch;
}

bool ThreadHandle::has_reached(const pagepool_progress& progress) {
  const int result = pagepool_check_progress((*this)->get(), &progress);
  if (result != PAGEPOOL_PROTOCOL_ERROR) return throw_on_error(result) == PAGEPOOL_OK;
  std::ignore = (*this)->get_info();  // Throws if the handle itself is from before the rollback.
  return false;
}

ThreadHandle ThreadHandle::make_independent_copy() const {
  ThreadHandle copy = *this;
  copy.last_call_.reset();
  return copy;
}

void ThreadHandle::begin_call(Clock::time_point start_time) {
  const std::uint32_t timeout_ms =
      start_time < std::min(server_->next_wait_time.load(), thread_next_wait_time)
          ? 0
          : PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS;
  if (thread_id_ != std::this_thread::get_id()) select_handle(timeout_ms);
  pagepool_handle* const handle = handle_->handle.get();
  if (handle_->restart_timeout_ms != timeout_ms) {
    throw_on_error(pagepool_set_restart_timeout(handle, timeout_ms));
    handle_->restart_timeout_ms = timeout_ms;
  }
  throw_on_error(pagepool_set_lock_epoch(handle, lock_epoch_));  // Other connections share it.
  if (last_call_ && last_call_->handle != handle_) {
    throw_on_error(pagepool_check_progress(handle, &last_call_->progress));
    last_call_->handle = handle_;
  }
}

void ThreadHandle::finish_call(Clock::time_point start_time) noexcept {
  if (last_call_ && handle_ && last_call_->handle == handle_ &&
      thread_id_ == std::this_thread::get_id()) {
    pagepool_get_progress(handle_->handle.get(), &last_call_->progress);
  }
  const Clock::time_point now = Clock::now();
  if (now - start_time >= std::chrono::milliseconds(PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS)) {
    thread_next_wait_time = now + kCleanupDuration;
    server_->next_wait_time.store(thread_next_wait_time);
  }
}

void ThreadHandle::select_handle(std::uint32_t timeout_ms) {
  std::unique_lock lock(table_mutex);
  const std::pair key(std::this_thread::get_id(), commit_mode_);
  auto entry = server_->handles.find(key);
  if (entry == server_->handles.end()) {
    const bool has_attached = server_->directory_creation_time.has_value();
    lock.unlock();
    // A server that has crashed may be restarting, but a mistyped path should fail at once.
    const std::string& path = server_->socket_path;
    Handle handle =
        has_attached || std::filesystem::is_socket(path) ? Handle(path, timeout_ms) : Handle(path);
    handle.set_commit_mode(commit_mode_);
    const CreationTime creation_time = get_directory_identity(handle.get()).creation_time;
    lock.lock();
    if (!server_->directory_creation_time) server_->directory_creation_time = creation_time;
    // The library makes this check for each handle, but a connection uses those of several threads.
    if (server_->directory_creation_time != creation_time) {
      throw std::runtime_error(path +
                               " now belongs to another instance or to a restored copy; close all "
                               "of this process's connections to it and open them again");
    }
    if (::pthread_setspecific(server_table->thread_exit_key, server_table) != 0)
      throw std::bad_alloc();
    entry = server_->handles
                .emplace(key, std::make_shared<SharedHandle>(SharedHandle{std::move(handle)}))
                .first;
  }
  thread_id_ = key.first;
  handle_ = entry->second;
}

}  // namespace pagepool::sqlite
