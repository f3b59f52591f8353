#pragma once

#include <atomic>
#include <cstdint>

#include "base/result.h"

namespace pagepool {

// Detects that a descriptor was closed by code that does not own it. Three things must match:
//   1. The inode. It cannot tell eventfds apart, or our descriptor from the application's.
//   2. A mark on the open file description, which no description of the application has.
//   3. The generation of the number in this process, for a number that we have reused ourselves.
// It takes no lock, so a child of fork() can use it. FileDescriptor is its only user.
class DescriptorGuard {
 public:
  static Result<DescriptorGuard> create(int descriptor);

  // Verifies every guarded descriptor of this process.
  static void verify_all_descriptors();

  [[nodiscard]] bool is_enabled() const { return record_ != nullptr; }

  // Returns false, and makes is_lost() true, unless `descriptor` is still the one from create().
  [[nodiscard]] bool verify_descriptor(int descriptor) const;
  [[nodiscard]] bool is_lost() const { return is_enabled() && record_->generation != generation_; }

  // Call it before closing the descriptor.
  void end_ownership() const {
    std::uint32_t expected_generation = generation_;
    if (is_enabled()) {
      record_->generation.compare_exchange_strong(expected_generation, generation_ + 1);
    }
  }

  // One per descriptor number. It is never freed.
  struct Record {
    std::atomic<std::uint32_t> generation;  // Odd while a guard owns the number.
    std::atomic<std::uint64_t> device_id;
    std::atomic<std::uint64_t> inode_number;
  };

 private:
  Record* record_ = nullptr;
  std::uint32_t generation_ = 0;
};

}  // namespace pagepool
