#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <string_view>

namespace pagepool {

// Text of at most kCapacity bytes, padded with NUL bytes, for shared memory and disk records.
template <std::size_t kCapacity>
class FixedString {
 public:
  FixedString() = default;
  // Truncates `text` to kCapacity bytes.
  explicit FixedString(std::string_view text) { text.copy(characters_.data(), kCapacity); }

  bool operator==(const FixedString&) const = default;

  [[nodiscard]] std::string_view get_text() const {
    return {characters_.begin(), std::find(characters_.begin(), characters_.end() - 1, '\0')};
  }

 private:
  std::array<char, kCapacity + 1> characters_{};
};

}  // namespace pagepool
