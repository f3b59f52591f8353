#include "bench/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "bench/distributions.h"

namespace pagepool::bench {
namespace {

using std::chrono::seconds;

TEST(ZipfDistributionTest, FrequenciesMatchTheExactProbabilities) {
  constexpr int kRankCount = 50;
  constexpr int kSampleCount = 500'000;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    RandomEngine engine(1);
    std::array<int, kRankCount> counts{};
    for (int index = 0; index < kSampleCount; ++index) ++counts.at(distribution.draw_rank(engine));
    double weight_sum = 0;
    for (int rank = 0; rank < kRankCount; ++rank) weight_sum += std::pow(rank + 1, -exponent);
    for (int rank = 0; rank < kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -exponent) / weight_sum;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(PermutationTest, ReturnsEveryElementOnce) {
  for (const std::uint32_t count : {1, 2, 3, 1024, 1025}) {
    const Permutation permutation(count, /*seed=*/count);
    std::set<std::uint32_t> elements;
    for (std::uint32_t index = 0; index < count; ++index) {
      elements.insert(permutation.get_element(index));
    }
    EXPECT_EQ(elements.size(), count);
    EXPECT_EQ(*elements.rbegin(), count - 1);
  }
}

struct SecondOfLoad {
  std::map<Operation, int> request_counts;
  std::uint32_t hottest_page_number = 0;
};

SecondOfLoad generate_second(const BenchOptions& options, Partition partition, seconds start) {
  constexpr std::uint32_t kPageCount = 10'000;
  RequestSource source = make_random_source(options, kPageCount, partition);
  SecondOfLoad load;
  std::vector<int> access_counts(kPageCount);
  for (auto request = source(TimePoint(start)); request->due_time < TimePoint(start + seconds(1));
       request = source(request->due_time)) {
    ++load.request_counts[request->operation];
    ++access_counts.at(request->first_page_number);
  }
  load.hottest_page_number = std::ranges::max_element(access_counts) - access_counts.begin();
  return load;
}

TEST(RandomSourceTest, WriterPercentSeparatesTheOperationsAndKeepsTheRates) {
  const BenchOptions options{.scale = {.read_rate = 30'000, .write_rate = 8000},
                             .writer_percent = 25};
  SecondOfLoad writer = generate_second(options, {0, 4}, seconds(0));
  EXPECT_EQ(writer.request_counts[Operation::kRead], 0);
  EXPECT_NEAR(writer.request_counts[Operation::kWrite], 8000, 400);
  SecondOfLoad reader = generate_second(options, {1, 4}, seconds(0));
  EXPECT_NEAR(reader.request_counts[Operation::kRead], 10'000, 400);
  EXPECT_EQ(reader.request_counts[Operation::kWrite], 0);
}

TEST(RandomSourceTest, PartitionsDivideTheRatesAndShareTheHotPagesOfTheirSeed) {
  BenchOptions options{.scale = {.read_rate = 40'000, .write_rate = 8000}};
  const SecondOfLoad load = generate_second(options, {0, 4}, seconds(0));
  EXPECT_NEAR(load.request_counts.at(Operation::kRead), 10'000, 400);
  EXPECT_NEAR(load.request_counts.at(Operation::kWrite), 2000, 200);
  EXPECT_EQ(generate_second(options, {1, 4}, seconds(10)).hottest_page_number,
            load.hottest_page_number);
  ++options.seed;
  EXPECT_NE(generate_second(options, {0, 4}, seconds(0)).hottest_page_number,
            load.hottest_page_number);
}

TEST(RandomSourceTest, HotSetMovesOncePerPeriod) {
  const BenchOptions options{.pattern = AccessPattern::kMovingHotSet};
  const std::uint32_t page_number = generate_second(options, {}, seconds(0)).hottest_page_number;
  EXPECT_EQ(generate_second(options, {}, seconds(9)).hottest_page_number, page_number);
  EXPECT_NE(generate_second(options, {}, seconds(10)).hottest_page_number, page_number);
}

TEST(RandomSourceTest, WriteBurstHasFiveTimesTheRate) {
  const BenchOptions options{.scale = {.write_rate = 1000}, .pattern = AccessPattern::kWriteBursts};
  EXPECT_NEAR(generate_second(options, {}, seconds(9)).request_counts[Operation::kWrite], 1000,
              130);
  EXPECT_NEAR(generate_second(options, {}, seconds(10)).request_counts[Operation::kWrite], 5000,
              300);
}

}  // namespace
}  // namespace pagepool::bench
