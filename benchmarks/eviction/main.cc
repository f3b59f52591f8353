// Usage: eviction_benchmark [TRACE_DIRECTORY]
//
// Prints the hit ratios of eviction policies, and fails if the server's is below its target.
// TRACE_DIRECTORY has the uncompressed OLTP.lis, P3.lis and S1.lis of Nimrod Megiddo and
// Dharmendra S. Modha, "ARC: A Self-Tuning, Low Overhead Replacement Cache", FAST 2003.

#include <cmath>

#include "bench/trace.h"
#include "eviction/production_cache.h"
#include "eviction/reference_policies.h"
#include "sizing/miniature_cache.h"

namespace pagepool::eviction {
namespace {

struct TraceTarget {
  const char* name;
  std::uint32_t frame_count;
  double hit_percent;
};

constexpr auto kTraceTargets = std::to_array<TraceTarget>({
    {"OLTP", 8192, 60.7},
    {"OLTP", 32768, 72.0},
    {"P3", 32768, 16.8},
    {"P3", 131072, 48.9},
    {"S1", 262144, 18.2},
    {"S1", 524288, 33.6},
});
constexpr double kMaxModelErrorPercent = 0.5;
constexpr double kMinHitPercentBesideLoader = 99;
// Its writes predict later reads. S3-FIFO gains from that, but a policy that only reads train
// cannot.
constexpr double kMinMovingZipfHitPercent = 69.0;
constexpr std::uint64_t kSeed = 1;

// The cache from which the miss ratio curve is estimated.
struct ModelCache {
  bool access_page(Access access) { return cache.access_page(access.page_number, access.is_write); }

  MiniatureCache cache;
};

// Prints one row. The default target is S3-FIFO with promotion after two hits.
bool compare_policies(std::string_view name, const Workload& workload, std::uint32_t frame_count,
                      std::optional<double> target_percent = std::nullopt) {
  const auto measure = [&](auto&& cache) { return measure_hit_percent(cache, workload); };
  const std::uint32_t page_count = workload.page_count;
  const double s3_fifo_percent = measure(S3FifoCache(frame_count, page_count, 2));
  const double production_percent = measure(ProductionCache(frame_count));
  const double model_percent = measure(ModelCache{MiniatureCache(frame_count)});
  const bool is_met = production_percent >= target_percent.value_or(s3_fifo_percent) &&
                      std::abs(model_percent - production_percent) <= kMaxModelErrorPercent;
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {} |\n", name,
             frame_count, measure(ClockCache(frame_count, page_count)),
             measure(SieveCache(frame_count, page_count)),
             measure(S3FifoCache(frame_count, page_count, 1)), s3_fifo_percent, production_percent,
             model_percent, is_met ? "ok" : "FAILED");
  return is_met;
}

bool compare_beside_loaders() {
  constexpr std::uint32_t kPool = kSyntheticFrameCount;
  constexpr LoaderStep kWrite{.is_write = true};
  constexpr LoaderStep kRead{.is_write = false};
  bool is_met = true;
  const auto compare = [&](std::string_view name, const std::vector<LoaderStep>& steps,
                           std::uint32_t cycle_page_count = kLoadedPageCount) {
    is_met &= compare_policies(name, make_loader_workload(kSeed, steps, cycle_page_count), kPool,
                               kMinHitPercentBesideLoader);
  };
  compare("Written once", {kWrite});
  compare("Written 8 times", std::vector(8, kWrite));
  compare("Written again after a long time", {kWrite, {true, kPool / 16}, {true, kPool / 2}});
  compare("Written in a cycle", {kWrite}, kPool / 2);
  compare("Read-modify-write of the last page",
          {kWrite, kRead, kWrite, kRead, kWrite, kRead, kWrite});
  compare(
      "The same with 900 last pages",
      {kWrite, {false, 300}, {true, 300}, {false, 600}, {true, 600}, {false, 900}, {true, 900}});
  compare("Read-modify-write of stored pages", {kRead, kWrite, kRead, kWrite, kRead, kWrite});
  compare("Written, and read while cached", {kWrite, {false, kPool / 16}});
  compare("Written, and read after its eviction", {kWrite, {false, kPool / 2}});
  compare("Read-modify-write, and read later",
          {kWrite, kRead, kWrite, kRead, kWrite, {false, kPool / 8}});
  compare("Read, and written later", {kRead, {true, kPool / 16}, {true, kPool / 2}});
  return is_met;
}

Result<bool> run_benchmark(const char* trace_directory) {
  fmt::print(
      "| Workload | Frames | CLOCK | SIEVE | S3-FIFO, 1 hit | S3-FIFO, 2 hits | pagepool "
      "| Model | Check |\n|---|---|---|---|---|---|---|---|---|\n");
  bool is_met = true;
  for (const TraceTarget& target : kTraceTargets) {
    if (trace_directory == nullptr) break;
    PAGEPOOL_ASSIGN(const bench::Trace trace,
                    bench::load_trace(fmt::format("{}/{}.lis", trace_directory, target.name)));
    Workload workload{.page_count = trace.page_count};
    for (const std::uint32_t number : trace.page_numbers) workload.accesses.push_back({number});
    is_met &= compare_policies(target.name, workload, target.frame_count, target.hit_percent);
  }
  is_met &= compare_policies("Zipf", make_zipf_workload(kSeed, 1, 0.14), kSyntheticFrameCount);
  is_met &= compare_policies("Moving Zipf", make_zipf_workload(kSeed, 10, 0.14),
                             kSyntheticFrameCount, kMinMovingZipfHitPercent);
  is_met &= compare_policies("Moving Zipf without writes", make_zipf_workload(kSeed, 10, 0),
                             kSyntheticFrameCount);
  is_met &= compare_policies("Scans", make_scan_workload(kSeed), kSyntheticFrameCount);
  is_met &= compare_beside_loaders();
  return is_met;
}

}  // namespace
}  // namespace pagepool::eviction

// NOLINTNEXTLINE(bugprone-exception-escape): a failed allocation ends the benchmark.
int main(int /*argument_count*/, char** arguments) {
  const pagepool::Result<bool> is_met = pagepool::eviction::run_benchmark(arguments[1]);
  if (!is_met) fmt::print(stderr, "eviction_benchmark: {}\n", is_met.error().message);
  return is_met.value_or(false) ? 0 : 1;
}
