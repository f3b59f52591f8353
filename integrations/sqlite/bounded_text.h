#pragma once

#include <array>
#include <cstddef>
#include <string_view>

namespace pagepool::sqlite {

// The first kCapacity bytes of a text. Unlike std::string, it has no destructor.
template <std::size_t kCapacity>
class BoundedText {
 public:
  BoundedText() = default;
  explicit BoundedText(std::string_view text) : size_bytes_(text.copy(bytes_.data(), kCapacity)) {}

  [[nodiscard]] std::string_view get_text() const { return {bytes_.data(), size_bytes_}; }

 private:
  std::array<char, kCapacity> bytes_{};
  std::size_t size_bytes_ = 0;
};

}  // namespace pagepool::sqlite
