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
  explicit AlignedBuffer(std::size_t size_bytes)
      : bytes_(static_cast<std::byte*>(::operator new(size_bytes, kAlignment))),
        size_bytes_(size_bytes) {}

  [[nodiscard]] std::span<std::byte> get_bytes() const {
    return {bytes_.get(), bytes_ ? size_bytes_ : 0};
  }

 private:
  static constexpr std::align_val_t kAlignment{kBlockSizeBytes};
  struct Deleter {
    void operator()(std::byte* bytes) const { ::operator delete(bytes, kAlignment); }
  };

  std::unique_ptr<std::byte, Deleter> bytes_;
  std::size_t size_bytes_ = 0;
};

}  // namespace pagepool
