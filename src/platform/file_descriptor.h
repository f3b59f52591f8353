#pragma once

#include <unistd.h>

#include <utility>

#include "platform/descriptor_guard.h"

namespace pagepool {

// Owns one descriptor. After fork(), each process owns its own copy.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor`, such as the result of a failed open(2), gives an invalid object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)),
        guard_(std::exchange(other.guard_, {})) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    FileDescriptor replacement(std::move(other));
    std::swap(descriptor_, replacement.descriptor_);
    std::swap(guard_, replacement.guard_);
    return *this;
  }
  ~FileDescriptor() { reset(); }

  // For an application's process, which may close the descriptor and reuse its number between two
  // library calls. The descriptor is then lost: get() returns -1, and the number is not closed.
  // Also moves the descriptor off the numbers of the standard streams.
  Status enable_guard();

  // With a guard, this makes two system calls.
  [[nodiscard]] int get() const {
    return !guard_.is_enabled() || guard_.verify_descriptor(descriptor_) ? descriptor_ : -1;
  }
  // Makes no system call, so the number may be the application's. Use it only to wait.
  [[nodiscard]] int get_unverified() const { return is_lost() ? -1 : descriptor_; }
  // Whether an earlier verification found the descriptor lost.
  [[nodiscard]] bool is_lost() const { return guard_.is_lost(); }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }

  // Transfers ownership to the caller.
  [[nodiscard]] int release() {
    const int descriptor = get();
    std::exchange(guard_, {}).end_ownership();
    descriptor_ = -1;
    return descriptor;
  }

  // Closes the current descriptor and takes ownership of `descriptor`.
  void reset(int descriptor = -1) {
    if (const int old_descriptor = release(); old_descriptor >= 0) ::close(old_descriptor);
    descriptor_ = descriptor;
  }

 private:
  int descriptor_ = -1;
  DescriptorGuard guard_;
};

}  // namespace pagepool
