#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/distributions.h"

namespace pagepool::eviction {

struct Access {
  std::uint32_t page_number;
  bool is_write = false;
  bool is_counted = true;  // Only for a read.
};

struct Workload {
  std::vector<Access> accesses;
  std::uint32_t page_count = 0;
};

// The synthetic workloads are scaled to a pool of this size.
inline constexpr std::uint32_t kSyntheticFrameCount = 32768;
inline constexpr std::uint32_t kSyntheticAccessCount = 3'000'000;
inline constexpr std::uint32_t kLoadedPageCount = 6 * kSyntheticFrameCount;

// Zipf 0.99 over 12 times the pool, with `write_share` of rewrites. Each of the `phase_count`
// phases assigns the ranks to other pages.
inline Workload make_zipf_workload(std::uint64_t seed, std::uint32_t phase_count,
                                   double write_share) {
  Workload workload{.page_count = 12 * kSyntheticFrameCount};
  bench::RandomEngine engine(seed);
  const bench::ZipfDistribution distribution(workload.page_count, 0.99);
  for (std::uint32_t phase_index = 0; phase_index < phase_count; ++phase_index) {
    const bench::Permutation pages(workload.page_count, engine());
    for (std::uint32_t index = 0; index < kSyntheticAccessCount / phase_count; ++index) {
      workload.accesses.push_back({pages.get_element(distribution.draw_rank(engine)),
                                   bench::draw_fraction(engine) < write_share});
    }
  }
  return workload;
}

// Half of the reads are uniform over a hot set of 80% of the pool. The others repeatedly scan 10
// times the pool, in bursts as long as the pool.
inline Workload make_scan_workload(std::uint64_t seed) {
  constexpr std::uint32_t kHotPageCount = kSyntheticFrameCount * 4 / 5;
  constexpr std::uint32_t kScannedPageCount = kSyntheticFrameCount * 10;
  Workload workload{.page_count = kHotPageCount + kScannedPageCount};
  bench::RandomEngine engine(seed);
  std::uint32_t scan_cursor = 0;
  for (std::uint32_t index = 0; index < kSyntheticAccessCount; ++index) {
    const bool is_scan = index / kSyntheticFrameCount % 2 == 1;
    workload.accesses.push_back({is_scan ? kHotPageCount + scan_cursor++ % kScannedPageCount
                                         : static_cast<std::uint32_t>(engine() % kHotPageCount)});
  }
  return workload;
}

// One access of a loader to each page, once it has started `lag_count` later pages.
struct LoaderStep {
  bool is_write;
  std::uint32_t lag_count = 0;
};

// Uniform reads of a hot set of 75% of the pool. Once that is cached, a loader starts one page per
// read, in a cycle of `cycle_page_count` other pages. Only the hot reads beside it are counted.
inline Workload make_loader_workload(std::uint64_t seed, std::span<const LoaderStep> steps,
                                     std::uint32_t cycle_page_count) {
  constexpr std::uint32_t kHotPageCount = kSyntheticFrameCount * 3 / 4;
  Workload workload{.page_count = kHotPageCount + cycle_page_count};
  bench::RandomEngine engine(seed);
  for (std::uint32_t index = 0; index < 3 * kHotPageCount; ++index)
    workload.accesses.push_back({.page_number = index % kHotPageCount, .is_counted = false});
  for (std::uint32_t index = 0; index < kLoadedPageCount; ++index) {
    workload.accesses.push_back({static_cast<std::uint32_t>(engine() % kHotPageCount)});
    for (const auto [is_write, lag_count] : steps) {
      if (index < lag_count) continue;
      workload.accesses.push_back(
          {kHotPageCount + (index - lag_count) % cycle_page_count, is_write, /*is_counted=*/false});
    }
  }
  return workload;
}

// Returns the percentage of the counted reads that hit. `cache` starts empty.
template <typename Cache>
double measure_hit_percent(Cache&& cache, const Workload& workload) {
  double read_count = 0;
  double hit_count = 0;
  for (const Access access : workload.accesses) {
    const bool is_hit = cache.access_page(access);
    if (access.is_write || !access.is_counted) continue;
    ++read_count;
    if (is_hit) ++hit_count;
  }
  return 100 * hit_count / read_count;
}

}  // namespace pagepool::eviction
