#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <pagepool/pagepool.hpp>
#include <string>
#include <thread>

namespace pagepool::sqlite {

// Guards the extension's process-wide tables. The fork handlers hold it across fork().
inline constinit std::mutex table_mutex;

using Clock = std::chrono::steady_clock;

struct ServerHandles;

// A library handle with the settings that its last user has left.
struct SharedHandle {
  Handle handle;
  std::optional<std::uint32_t> restart_timeout_ms;
};

// Points to the calling thread's library handle for one server. SQLite uses a connection from any
// thread, and names no connection in xAccess and xDelete, so handles belong to threads. They are
// detached when their thread exits, or with the last ThreadHandle of their server. Those of the
// server that was opened last stay for the next connection. One thread at a time uses an object.
class ThreadHandle {
 public:
  // The use of the library handle during one expression.
  class Call {
   public:
    explicit Call(ThreadHandle& owner) : Call(owner, Clock::now()) {
      owner.begin_call(start_time_);
    }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() { owner_.finish_call(start_time_); }

    [[nodiscard]] const Handle& get_handle() const { return owner_.handle_->handle; }
    const Handle* operator->() const { return &get_handle(); }

   private:
    // After this one, the destructor runs even if the other constructor throws.
    Call(ThreadHandle& owner, Clock::time_point start_time)
        : owner_(owner), start_time_(start_time) {}

    ThreadHandle& owner_;
    Clock::time_point start_time_;
  };

  explicit ThreadHandle(const std::string& socket_path);
  // Points to another handle of the same thread and server, unless the mode is that of `other`.
  ThreadHandle(const ThreadHandle& other, pagepool_commit_mode mode)
      : server_(other.server_),
        commit_mode_(mode),
        lock_epoch_(other.lock_epoch_),
        last_call_(other.last_call_) {}

  // Attaches if the thread has no handle, and throws if that fails.
  Call operator*() { return Call(*this); }
  Call operator->() { return Call(*this); }

  // Waits until the server is its group's primary. Calls through the result and its copies fail
  // once another member has been, or the data directory has lost what any of them has seen.
  [[nodiscard]] static ThreadHandle bind_lock_epoch(const std::string& socket_path);
  [[nodiscard]] std::uint64_t get_lock_epoch() const { return lock_epoch_; }
  void set_lock_epoch(std::uint64_t lock_epoch) { lock_epoch_ = lock_epoch; }
  // False if `lock_epoch`, which another connection has had, has ended.
  [[nodiscard]] bool has_lock_epoch(std::uint64_t lock_epoch);

  // After bind_lock_epoch(): the server's progress at the last call.
  [[nodiscard]] const pagepool_progress& get_progress() const { return last_call_->progress; }
  // False if the data directory was rolled back to before `progress`.
  [[nodiscard]] bool has_reached(const pagepool_progress& progress);

  // Returns a copy that shares no state with this object, so that another thread may use it.
  [[nodiscard]] ThreadHandle make_independent_copy() const;

  [[nodiscard]] pagepool_commit_mode get_commit_mode() const { return commit_mode_; }
  [[nodiscard]] const std::string& get_socket_path() const;
  // Whether `socket_path` leads to the same data directory. A restored copy is another instance.
  [[nodiscard]] bool is_same_instance(const std::string& socket_path);

 private:
  // The library detects a rolled-back data directory for each handle, but a connection uses
  // several.
  struct LastCall {
    std::shared_ptr<SharedHandle> handle;
    pagepool_progress progress{};
  };

  void select_handle(std::uint32_t timeout_ms);
  void begin_call(Clock::time_point start_time);
  void finish_call(Clock::time_point start_time) noexcept;

  std::shared_ptr<ServerHandles> server_;
  pagepool_commit_mode commit_mode_ = PAGEPOOL_COMMIT_DURABLE;
  std::uint64_t lock_epoch_ = PAGEPOOL_ANY_LOCK_EPOCH;
  std::shared_ptr<LastCall> last_call_;  // Null without bind_lock_epoch().
  std::thread::id thread_id_;
  std::shared_ptr<SharedHandle> handle_;
};

}  // namespace pagepool::sqlite
