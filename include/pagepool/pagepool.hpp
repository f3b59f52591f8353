// C++17 ownership and exceptions for <pagepool/pagepool.h>. For a function that has no method here,
// pass Handle::get() to the C function and its result to throw_on_error().
#ifndef PAGEPOOL_PAGEPOOL_HPP
#define PAGEPOOL_PAGEPOOL_HPP

#include <pagepool/pagepool.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

namespace pagepool {
inline namespace v1 {

// what() is the text of pagepool_get_last_error().
class Exception : public std::runtime_error {
 public:
  explicit Exception(int error_code)
      : std::runtime_error(pagepool_get_last_error()), error_code_(error_code) {}

  [[nodiscard]] int get_error_code() const { return error_code_; }

 private:
  int error_code_;
};

// Returns `result` unless it is negative.
inline int throw_on_error(int result) {
  if (result < 0) throw Exception(result);
  return result;
}

struct PageUnpinner {
  void operator()(const std::byte* page) const { pagepool_unpin_page(handle, page); }

  pagepool_handle* handle = nullptr;
};

// Owns one pin. It must not outlive its Handle.
using PinnedPage = std::unique_ptr<const std::byte[], PageUnpinner>;

class Handle {
 public:
  explicit Handle(const std::string& socket_path) {
    pagepool_handle* handle = nullptr;
    throw_on_error(pagepool_attach(socket_path.c_str(), &handle));
    handle_.reset(handle);
  }

  Handle(const std::string& socket_path, std::uint32_t timeout_ms) {
    pagepool_handle* handle = nullptr;
    throw_on_error(pagepool_attach_with_timeout(socket_path.c_str(), timeout_ms, &handle));
    handle_.reset(handle);
  }

  [[nodiscard]] pagepool_handle* get() const { return handle_.get(); }

  [[nodiscard]] pagepool_info get_info() const {
    pagepool_info info{};
    throw_on_error(pagepool_get_info(get(), &info));
    return info;
  }

  // Returns the volume's id, or nothing if it does not exist.
  [[nodiscard]] std::optional<std::uint32_t> find_volume(const std::string& name) const {
    std::uint32_t volume_id = 0;
    const int result = pagepool_open_volume(get(), name.c_str(), &volume_id);
    if (result == PAGEPOOL_NOT_FOUND) return std::nullopt;
    throw_on_error(result);
    return volume_id;
  }

  void read_page(std::uint32_t volume_id, std::uint64_t page_number, void* buffer) const {
    throw_on_error(pagepool_read_page(get(), volume_id, page_number, buffer));
  }

  void write_page(std::uint32_t volume_id, std::uint64_t page_number, const void* buffer) const {
    throw_on_error(pagepool_write_page(get(), volume_id, page_number, buffer));
  }

  void set_priority(pagepool_priority priority) const {
    throw_on_error(pagepool_set_priority(get(), priority));
  }
  void set_commit_mode(pagepool_commit_mode mode) const {
    throw_on_error(pagepool_set_commit_mode(get(), mode));
  }

  void flush_writes() const { throw_on_error(pagepool_flush_writes(get())); }

  [[nodiscard]] PinnedPage pin_page(std::uint32_t volume_id, std::uint64_t page_number) const {
    const void* page = nullptr;
    throw_on_error(pagepool_pin_page(get(), volume_id, page_number, &page));
    return {static_cast<const std::byte*>(page), PageUnpinner{get()}};
  }

 private:
  std::unique_ptr<pagepool_handle, decltype(&pagepool_detach)> handle_{nullptr, pagepool_detach};
};

// Its destructor releases its locks. A null `handle` has the same meaning as in the C functions.
class LockOwner {
 public:
  LockOwner(const Handle& handle, std::uint32_t volume_id) {
    pagepool_lock_owner* owner = nullptr;
    throw_on_error(pagepool_open_lock_owner(handle.get(), volume_id, &owner));
    owner_.reset(owner);
  }

  [[nodiscard]] pagepool_lock_owner* get() const { return owner_.get(); }

  // Returns false if another owner's lock prevents it for `timeout_ms`.
  [[nodiscard]] bool try_acquire_locks(const Handle* handle, std::uint32_t lock_mask,
                                       pagepool_lock_mode mode,
                                       std::uint32_t timeout_ms = 0) const {
    const int result =
        pagepool_acquire_locks(get_pointer(handle), get(), lock_mask, mode, timeout_ms);
    return result != PAGEPOOL_BUSY && throw_on_error(result) == PAGEPOOL_OK;
  }

  void release_locks(const Handle* handle, std::uint32_t lock_mask) const {
    throw_on_error(pagepool_release_locks(get_pointer(handle), get(), lock_mask));
  }

  [[nodiscard]] bool has_conflict(std::uint32_t lock_mask, pagepool_lock_mode mode) const {
    return throw_on_error(pagepool_test_locks(get(), lock_mask, mode)) != 0;
  }

 private:
  static pagepool_handle* get_pointer(const Handle* handle) {
    return handle != nullptr ? handle->get() : nullptr;
  }

  std::unique_ptr<pagepool_lock_owner, decltype(&pagepool_close_lock_owner)> owner_{
      nullptr, pagepool_close_lock_owner};
};

}  // namespace v1
}  // namespace pagepool

#endif  // PAGEPOOL_PAGEPOOL_HPP
