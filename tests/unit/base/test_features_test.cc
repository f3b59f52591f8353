#include "base/test_features.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

TEST(TestFeaturesTest, EachFeatureImpliesThePackedLog) {
  EXPECT_TRUE(parse_test_features("").value().is_empty());
  const TestFeatures features = parse_test_features("segments").value();
  EXPECT_TRUE(features.has_feature(TestFeature::kSegments));
  EXPECT_TRUE(features.has_feature(TestFeature::kPackedLog));
  EXPECT_FALSE(features.has_feature(TestFeature::kMajority));
  EXPECT_TRUE(parse_test_features("segments,majority").value().has_feature(TestFeature::kMajority));
}

TEST(TestFeaturesTest, RefusesUnknownName) { EXPECT_FALSE(parse_test_features("segments,other")); }

}  // namespace
}  // namespace pagepool
