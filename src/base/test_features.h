#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace pagepool {

// Parts of format 4 that are incomplete. They are off because no later release has to open an
// instance that has one, so only tests turn them on. spec/store-format.md describes them.
enum class TestFeature : std::uint8_t {
  // Compresses the log. See journal/decisions/packed-batches.md.
  kPackedLog = 1,
  // Writes each page once. See journal/decisions/log-structured-store.md.
  kSegments = 2,
  // A slow standby delays no write. See journal/decisions/majority-commit.md.
  kMajority = 4,
};

// An instance gets them at its creation, from the environment variable PAGEPOOL_TEST_FEATURES.
struct TestFeatures {
  [[nodiscard]] constexpr bool has_feature(TestFeature feature) const {
    return (bits & static_cast<std::uint16_t>(feature)) != 0;
  }
  // Each feature needs the packed log.
  constexpr TestFeatures& add_feature(TestFeature feature) {
    bits |=
        static_cast<std::uint16_t>(feature) | static_cast<std::uint16_t>(TestFeature::kPackedLog);
    return *this;
  }
  [[nodiscard]] constexpr bool is_empty() const { return bits == 0; }
  bool operator==(const TestFeatures&) const = default;

  std::uint16_t bits = 0;
};

// `text` has names with commas between them.
Result<TestFeatures> parse_test_features(std::string_view text);

}  // namespace pagepool
