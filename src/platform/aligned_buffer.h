#pragma once

#include <cstddef>
#include <memory>
#include <new>
#include <span>

namespace pagepool {

// Offsets, lengths and addresses of O_DIRECT transfers are multiples of this.
inline constexpr std::size_t kBlockSizeBytes = 4096;

// Uninitialized private memory that is aligned for O_DIRECT.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size_bytes, std::size_t alignment_bytes = kBlockSizeBytes)
      : bytes_(
            static_cast<std::byte*>(::operator new (size_bytes, std::align_val_t{alignment_bytes})),
            Deleter{std::align_val_t{alignment_bytes}}),
        size_bytes_(size_bytes) {}

  [[nodiscard]] std::span<std::byte> get_bytes() const {
    return {bytes_.get(), bytes_ ? size_bytes_ : 0};
  }

 private:
  struct Deleter {
    void operator()(std::byte* bytes) const { ::operator delete(bytes, alignment); }
    std::align_val_t alignment;
  };

  std::unique_ptr<std::byte, Deleter> bytes_;
  std::size_t size_bytes_ = 0;
};

// Returns a buffer in huge pages. The kernel pins it for a direct transfer in one step, and the
// disk gets it as one segment.
[[nodiscard]] AlignedBuffer allocate_huge_buffer(std::size_t min_size_bytes);

}  // namespace pagepool
