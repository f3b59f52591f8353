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
// detached with the last ThreadHandle of their server. One thread at a time uses an object.
class ThreadHandle {
 public:
  explicit ThreadHandle(const std::string& socket_path);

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
  std::thread::id thread_id_;
  const Handle* handle_ = nullptr;
};

}  // namespace pagepool::sqlite
