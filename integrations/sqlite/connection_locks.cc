#include "sqlite/connection_locks.h"

#include <pthread.h>

#include <mutex>
#include <set>
#include <utility>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

// Never destroyed: connections may close in atexit.
constinit std::set<ConnectionLocks*>* all_connection_locks = nullptr;

}  // namespace

void ConnectionLocks::install_fork_handlers() {
  all_connection_locks = new std::set<ConnectionLocks*>;
  const auto handle_child = [] {
    for (ConnectionLocks* locks : *all_connection_locks) {
      locks->is_open_ = false;
      if (locks->child_handler_) locks->child_handler_();
    }
    table_mutex.unlock();
  };
  if (::pthread_atfork([] { table_mutex.lock(); }, [] { table_mutex.unlock(); }, handle_child) != 0)
    throw std::bad_alloc();
}

ConnectionLocks::ConnectionLocks(ThreadHandle handle, std::uint32_t volume_id)
    : handle_(std::move(handle)), volume_id_(volume_id) {
  const std::lock_guard guard(table_mutex);
  all_connection_locks->insert(this);
}

ConnectionLocks::~ConnectionLocks() {
  const std::lock_guard guard(table_mutex);
  all_connection_locks->erase(this);
}

void ConnectionLocks::set_child_handler(std::function<void()> handler) {
  const std::lock_guard guard(table_mutex);
  child_handler_ = std::move(handler);
}

const LockOwner& ConnectionLocks::get_owner() {
  if (is_open_) return *owner_;
  const ThreadHandle::Call call = *handle_;
  if (owner_) {
    throw_on_error(pagepool_bind_lock_owner(call->get(), owner_->get()));  // After fork().
  } else {
    owner_.emplace(call.get_handle(), volume_id_);
  }
  is_open_ = true;
  return *owner_;
}

void ConnectionLocks::release(std::uint32_t lock_mask) noexcept {
  if (is_open_) pagepool_release_locks(/*handle=*/nullptr, owner_->get(), lock_mask);
}

void ConnectionLocks::require_valid_locks() {
  if (is_open_) throw_on_error(pagepool_bind_lock_owner(handle_->get(), owner_->get()));
}

std::byte* ConnectionLocks::map_memory(std::uint64_t size_bytes) {
  void* address = nullptr;
  const int result = pagepool_map_owner_memory(get_owner().get(), size_bytes, &address);
  if (result == PAGEPOOL_OK) return static_cast<std::byte*>(address);
  throw SqliteError(result == PAGEPOOL_BUSY ? SQLITE_BUSY : SQLITE_IOERR_SHMOPEN,
                    std::string("cannot open the WAL index: ") + pagepool_get_last_error());
}

void ConnectionLocks::unmap_memory() noexcept { pagepool_unmap_owner_memory(owner_->get()); }

}  // namespace pagepool::sqlite
