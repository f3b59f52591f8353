#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>

#include "library/attachment.h"
#include "library/process_local.h"

namespace pagepool::library {

// Identifies a thread that has used a handle; 0 in any other. A pthread_t would be reused.
using ThreadToken = std::uint64_t;
inline constinit thread_local ThreadToken current_thread_token = 0;

// Binds an Attachment to the process and thread that use it. A slot lives only as long as the
// thread that joined, so a handle changes its session when it moves to another thread or process.
class Handle {
 public:
  explicit Handle(std::string socket_path);
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle();  // In any thread.

  // The hit path. Returns null unless the calling thread owns the handle and it has a session.
  [[nodiscard]] Session* get_owned_session() const {
    return is_owned_by_caller() ? attachment_->get_current_session() : nullptr;
  }

  // Makes the calling thread the owner. Fails while another thread has pins or requests on it.
  Result<Attachment*> claim_attachment();

  [[nodiscard]] AttachTarget& get_target() { return target_; }
  void set_restart_timeout(Duration timeout) { target_.restart_timeout = timeout; }
  void interrupt_call() { target_.call_limit.interrupt_call(); }

  // Releases the slots of the calling thread, which is exiting.
  static void release_thread_sessions();

 private:
  static constexpr ThreadToken kNoOwner = std::numeric_limits<ThreadToken>::max();

  [[nodiscard]] bool is_owned_by_caller() const {
    return process_.is_current() && owner_.load(std::memory_order_relaxed) == current_thread_token;
  }
  void discard_inherited_attachment();

  ProcessIdentity process_;
  std::atomic<ThreadToken> owner_ = kNoOwner;  // Changed under the mutex of the handle table.
  std::unique_ptr<Attachment> attachment_;     // Null until the first claim in this process.
  AttachTarget target_;
};

}  // namespace pagepool::library

struct pagepool_handle : pagepool::library::Handle {
  using Handle::Handle;
};
