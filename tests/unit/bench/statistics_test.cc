#include <gtest/gtest.h>

#include "bench/resize_impact.h"

namespace pagepool::bench {
namespace {

using std::chrono::seconds;

TEST(HistogramTest, BucketsAreContiguousAndNarrow) {
  std::uint64_t lower_bound = 0;
  for (std::size_t index = 0; index < Histogram::kBucketCount; ++index) {
    const std::uint64_t upper_bound = Histogram::get_bucket_upper_bound(index);
    ASSERT_EQ(Histogram::get_bucket_index(lower_bound), index);
    ASSERT_EQ(Histogram::get_bucket_index(upper_bound), index);
    ASSERT_LE(upper_bound - lower_bound, lower_bound / 32);
    lower_bound = upper_bound + 1;
  }
  EXPECT_EQ(Histogram::get_bucket_index(UINT64_MAX), Histogram::kBucketCount - 1);
}

TEST(HistogramTest, SumHasTheQuantilesOfAllValues) {
  std::array<Histogram, 2> histograms;
  for (int value = 1; value <= 50; ++value) {
    ++histograms[value % 2].counts[Histogram::get_bucket_index(value)];
  }
  histograms[0] += histograms[1];
  EXPECT_EQ(histograms[0].get_quantile(0), 1);
  EXPECT_EQ(histograms[0].get_quantile(0.5), 25);
  EXPECT_EQ(histograms[0].get_quantile(0.999), 50);
  EXPECT_EQ(Histogram().get_quantile(0.5), 0);
}

TEST(ResizeImpactTest, FindsAStallThatSpansTwoWholeSeconds) {
  std::vector<LatencySample> samples(2 * kSamplesPerSecond);
  for (LatencySample& sample : samples) sample.buckets[0] = {{.index = 1, .count = 1000}};
  samples[9].buckets[0].push_back({.index = 50, .count = 8});
  samples[10].buckets[0].push_back({.index = 50, .count = 8});
  const std::vector<double> values = compute_p999_by_second(samples, LatencyKind::kRead);
  EXPECT_EQ(values, std::vector<double>({1, 50, 50, 50, 50, 50, 50, 50, 50, 50, 1}));
}

TEST(ResizeImpactTest, DividesByTheMedianOfEquallyLongControlWindows) {
  const std::vector<double> window{3, 12};
  const std::vector<P999Series> controls{
      {1, 2, 1, 4, 1, 100}};  // Maxima of pairs: 2, 2, 4, 4, 100.
  const LatencyImpact impact = compare_with_controls(window, controls).value();
  EXPECT_EQ(impact.get_ratio(), 3);
  EXPECT_FALSE(impact.is_control_short);
  const std::vector<P999Series> short_controls{P999Series{1}};
  EXPECT_TRUE(compare_with_controls(window, short_controls).value().is_control_short);
  EXPECT_FALSE(compare_with_controls(window, {}));
}

TEST(ResizeImpactTest, DriftCancelsOutOfTheRatioAndShowsBetweenTheControls) {
  const std::vector<P999Series> controls{{1, 2}, {5, 6}};
  EXPECT_EQ(compare_with_controls(P999Series{3, 4}, controls).value().get_ratio(), 1);
  const double control_ratio = compute_control_ratio(controls[0], controls[1], 2).value();
  EXPECT_EQ(control_ratio, 3);
  EXPECT_FALSE(is_conclusive(control_ratio, /*generator_share=*/0));
  EXPECT_FALSE(is_conclusive(1, /*generator_share=*/0.6));
  EXPECT_TRUE(is_conclusive(1.25, /*generator_share=*/0.5));
}

TEST(ResizeImpactTest, IgnoresAShortControlBesideOneThatHoldsTheWindow) {
  const std::vector<P999Series> controls{P999Series{100}, {1, 2}};
  EXPECT_EQ(compare_with_controls(P999Series{3, 4}, controls).value().get_ratio(), 2);
}

TEST(TimelineTest, HitRatioSkipsTheCounterResetOfARestart) {
  const Timeline timeline{
      .statuses = {{TimePoint(seconds(1)), {.hit_count = 100, .miss_count = 100, .start_epoch = 1}},
                   {TimePoint(seconds(2)), {.hit_count = 130, .miss_count = 100, .start_epoch = 1}},
                   {TimePoint(seconds(3)), {.hit_count = 0, .miss_count = 0, .start_epoch = 2}},
                   {TimePoint(seconds(4)), {.hit_count = 0, .miss_count = 10, .start_epoch = 2}}}};
  EXPECT_EQ(timeline.compute_hit_ratio({TimePoint(), TimePoint::max()}), 0.75);
  EXPECT_EQ(timeline.compute_hit_ratio({TimePoint(seconds(1)), TimePoint(seconds(2))}), 1);
}

}  // namespace
}  // namespace pagepool::bench
