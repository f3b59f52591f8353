#pragma once

#include <unistd.h>

#include <utility>

namespace pagepool {

// Owns one descriptor. After fork(), each process owns its own copy.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor`, such as the result of a failed open(2), gives an invalid object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }

  // Transfers ownership to the caller.
  [[nodiscard]] int release() { return std::exchange(descriptor_, -1); }

  // Closes the current descriptor and takes ownership of `descriptor`.
  void reset(int descriptor = -1) {
    if (is_valid()) ::close(descriptor_);
    descriptor_ = descriptor;
  }

 private:
  int descriptor_ = -1;
};

}  // namespace pagepool
