#pragma once

#include <memory>
#include <mutex>
#include <pagepool/pagepool.hpp>
#include <string>
#include <thread>

#include "platform/file_descriptor.h"

namespace pagepool::sqlite {

// Guards the extension's process-wide tables. The fork handlers hold it across fork().
inline constinit std::mutex table_mutex;

[[nodiscard]] FileDescriptor open_volume_directory(const Handle& handle);

struct ServerHandles;

// Points to the calling thread's library handle for one server. SQLite uses a connection from any
// thread, and names no connection in xAccess and xDelete, so handles belong to threads. They are
// detached when their thread exits, or with the last ThreadHandle of their server. Those of the
// server that was opened last stay for the next connection. One thread at a time uses an object.
class ThreadHandle {
 public:
  explicit ThreadHandle(const std::string& socket_path);
  // Points to another handle of the same thread and server, unless the mode is that of `other`.
  ThreadHandle(const ThreadHandle& other, pagepool_commit_mode mode)
      : server_(other.server_), commit_mode_(mode) {}

  // Attaches if the thread has no handle, and throws if that fails.
  const Handle& operator*() {
    if (thread_id_ != std::this_thread::get_id()) select_handle();
    return *handle_;
  }
  const Handle* operator->() { return &**this; }

  [[nodiscard]] const std::string& get_socket_path() const;
  // Whether `socket_path` leads to the same data directory. A restored copy is another instance.
  [[nodiscard]] bool is_same_instance(const std::string& socket_path);

 private:
  void select_handle();

  std::shared_ptr<ServerHandles> server_;
  pagepool_commit_mode commit_mode_ = PAGEPOOL_COMMIT_DURABLE;
  std::thread::id thread_id_;
  std::shared_ptr<const Handle> handle_;
};

}  // namespace pagepool::sqlite
