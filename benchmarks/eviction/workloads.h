#pragma once

#include <cstdint>
#include <vector>

#include "bench/distributions.h"

namespace pagepool::eviction {

struct Access {
  std::uint32_t page_number;
  bool is_write = false;
};

struct Workload {
  std::vector<Access> accesses;
  std::uint32_t page_count = 0;
};

// The synthetic workloads are scaled to a pool of this size.
inline constexpr std::uint32_t kSyntheticFrameCount = 32768;
inline constexpr std::uint32_t kSyntheticAccessCount = 3'000'000;

// Zipf 0.99 over 12 times the pool, with 14% rewrites. Each of the `phase_count` phases assigns
// the ranks to other pages.
inline Workload make_zipf_workload(std::uint64_t seed, std::uint32_t phase_count) {
  Workload workload{.page_count = 12 * kSyntheticFrameCount};
  bench::RandomEngine engine(seed);
  const bench::ZipfDistribution distribution(workload.page_count, 0.99);
  for (std::uint32_t phase_index = 0; phase_index < phase_count; ++phase_index) {
    const bench::Permutation pages(workload.page_count, engine());
    for (std::uint32_t index = 0; index < kSyntheticAccessCount / phase_count; ++index) {
      workload.accesses.push_back(
          {pages.get_element(distribution.draw_rank(engine)), bench::draw_fraction(engine) < 0.14});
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

// Returns the percentage of reads that hit. `cache` starts empty.
template <typename Cache>
double measure_hit_percent(Cache&& cache, const Workload& workload) {
  double read_count = 0;
  double hit_count = 0;
  for (const Access access : workload.accesses) {
    const bool is_hit = cache.access_page(access);
    if (access.is_write) continue;
    ++read_count;
    if (is_hit) ++hit_count;
  }
  return 100 * hit_count / read_count;
}

}  // namespace pagepool::eviction
