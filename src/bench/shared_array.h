#pragma once

#include <sys/mman.h>

#include <cerrno>
#include <cstddef>
#include <span>
#include <type_traits>
#include <utility>

#include "base/result.h"

namespace pagepool::bench {

// An array of zero bytes that commits memory on first use. Children of fork() share it.
template <typename Element>
class SharedArray {
 public:
  static Result<SharedArray> create(std::size_t element_count) {
    static_assert(std::is_trivially_destructible_v<Element>);
    const std::size_t size_bytes = element_count * sizeof(Element);
    void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, /*fd=*/-1, /*offset=*/0);
    if (address == MAP_FAILED) return make_system_error(errno, "mmap(size_bytes={})", size_bytes);
    ::madvise(address, size_bytes, MADV_DONTDUMP);
    return SharedArray({static_cast<Element*>(address), element_count});
  }

  SharedArray(SharedArray&& other) noexcept : elements_(std::exchange(other.elements_, {})) {}
  SharedArray& operator=(SharedArray&&) = delete;
  ~SharedArray() {
    if (!elements_.empty()) ::munmap(elements_.data(), elements_.size_bytes());
  }

  Element& operator[](std::size_t index) const { return elements_[index]; }
  [[nodiscard]] std::span<Element> get_elements() const { return elements_; }

 private:
  explicit SharedArray(std::span<Element> elements) : elements_(elements) {}

  std::span<Element> elements_;  // Empty after a move.
};

}  // namespace pagepool::bench
