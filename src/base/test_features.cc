#include "base/test_features.h"

#include <algorithm>

namespace pagepool {

Result<TestFeatures> parse_test_features(std::string_view text) {
  TestFeatures features;
  while (!text.empty()) {
    const std::string_view name = text.substr(0, text.find(','));
    text.remove_prefix(std::min(name.size() + 1, text.size()));
    if (name == "packed_log") {
      features.add_feature(TestFeature::kPackedLog);
    } else if (name == "segments") {
      features.add_feature(TestFeature::kSegments);
    } else if (name == "majority") {
      features.add_feature(TestFeature::kMajority);
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid name '{}' in PAGEPOOL_TEST_FEATURES: expected packed_log, "
                        "segments or majority",
                        name);
    }
  }
  return features;
}

}  // namespace pagepool
