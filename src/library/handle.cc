#include "library/handle.h"

#include <pthread.h>

#include <exception>
#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "library/server_library.h"

namespace pagepool::library {
namespace {

// A session can wait for disk reads when it is destroyed, so that happens outside the mutex.
struct HandleTable {
  std::mutex mutex;
  std::set<Handle*> handles;
  // One entry per live thread that has a token: the sessions that it opened for handles that other
  // threads have since claimed or detached. It reuses or destroys them.
  std::map<ThreadToken, SessionList> spare_sessions;
};

constinit std::atomic<ThreadToken> last_thread_token = 0;

// Unlike a thread_local destructor, that of a key does not run in exit(), so handles stay usable
// in atexit handlers. pthread_once restarts in a child that was forked during it.
Status register_thread() {
  static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
  static constinit pthread_key_t key = 0;
  static constinit int key_errno = 0;
  ::pthread_once(&once, [] {
    key_errno = ::pthread_key_create(&key, [](void*) { Handle::release_thread_sessions(); });
    if (key_errno == 0) key_errno = register_fork_handlers();
  });
  const int system_errno = key_errno != 0 ? key_errno : ::pthread_setspecific(key, &key);
  if (system_errno != 0)
    return make_system_error(system_errno, "cannot register the pthread key and fork handlers");
  // After dlopen, the C++ runtime allocates a thread's exception state at its first use, and aborts
  // if that fails. So the first use must not be the throw of std::bad_alloc.
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
  if (current_thread_token == 0) current_thread_token = ++last_thread_token;
  return {};
}

}  // namespace

Handle::Handle(std::string socket_path) : target_{.socket_path = std::move(socket_path)} {}

Handle::~Handle() {
  if (!process_.is_current()) discard_inherited_attachment();
  if (!attachment_) return;
  auto& table = get_process_local<HandleTable>();
  SessionList unused_sessions;
  const std::lock_guard lock(table.mutex);
  table.handles.erase(this);
  if (owner_ != current_thread_token && owner_ != kNoOwner) {
    SessionList sessions = attachment_->take_sessions();
    for (const auto& session : sessions) session->revoke_slot();
    SessionList& owner_sessions = table.spare_sessions.at(owner_);
    owner_sessions.splice(owner_sessions.end(), sessions);
  }
  const auto own_sessions = table.spare_sessions.find(current_thread_token);
  if (own_sessions != table.spare_sessions.end()) unused_sessions.swap(own_sessions->second);
}

void Handle::discard_inherited_attachment() {
  // Only the thread that forked is known to have been outside a call. Another thread's attachment
  // may be inconsistent, so its memory and descriptors stay allocated.
  if (owner_ != current_thread_token && owner_ != kNoOwner) std::ignore = attachment_.release();
  attachment_.reset();
  owner_ = kNoOwner;
  process_ = ProcessIdentity();
}

Result<Attachment*> Handle::claim_attachment() {
  if (is_owned_by_caller()) return attachment_.get();
  if (!process_.is_current()) discard_inherited_attachment();
  PAGEPOOL_TRY(register_thread());
  auto& table = get_process_local<HandleTable>();
  if (!attachment_) attachment_ = std::make_unique<Attachment>(target_);

  SessionList unused_sessions;
  const std::lock_guard lock(table.mutex);
  table.handles.insert(this);
  SessionList& own_sessions = table.spare_sessions[current_thread_token];
  if (owner_ != kNoOwner) {
    if (attachment_->is_in_use()) {
      return make_error(ErrorCode::kBusy,
                        "another thread has pins or pending requests on this handle; finish them "
                        "in that thread first");
    }
    SessionList& owner_sessions = table.spare_sessions.at(owner_);
    owner_sessions.splice(owner_sessions.end(), attachment_->take_sessions());
  }
  owner_ = current_thread_token;
  for (auto next = own_sessions.begin(); next != own_sessions.end();) {
    const auto position = next++;
    std::unique_ptr<Session>& session = *position;
    const bool is_usable =
        !session->is_revoked() && session->is_server_alive() && !session->has_unconsumed_writes();
    if (is_usable &&
        (!attachment_->can_adopt_session() || session->get_socket_path() != target_.socket_path)) {
      continue;
    }
    unused_sessions.splice(unused_sessions.end(), own_sessions, position);
    // The next attempt to attach reports a failure.
    if (is_usable) std::ignore = attachment_->adopt_session(std::move(session));
  }
  return attachment_.get();
}

void Handle::release_thread_sessions() try {
  auto& table = get_process_local<HandleTable>();
  SessionList unused_sessions;
  const std::lock_guard lock(table.mutex);
  if (auto entry = table.spare_sessions.extract(current_thread_token)) {
    unused_sessions.swap(entry.mapped());
  }
  for (Handle* handle : table.handles) {
    if (handle->owner_ != current_thread_token) continue;
    unused_sessions.splice(unused_sessions.end(), handle->attachment_->take_sessions());
    handle->owner_ = kNoOwner;
  }
} catch (const std::bad_alloc&) {
  // The table did not exist yet in this child of fork(), so the thread has no session.
}

}  // namespace pagepool::library
