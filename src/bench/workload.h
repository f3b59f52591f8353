#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "bench/options.h"
#include "platform/clock.h"

namespace pagepool::bench {

struct PageRequest {
  Operation operation = Operation::kRead;
  std::uint32_t first_page_number = 0;
  std::uint32_t page_count = 1;
  TimePoint due_time;    // A closed loop ignores it.
  bool is_bulk = false;  // Its latency counts once, as LatencyKind::kBulk, and not for each page.
};

// Returns the request after the one that was due at the given time, or nothing at the end.
using RequestSource = std::function<std::optional<PageRequest>(TimePoint)>;

// One of `count` threads or processes that divide a workload among themselves.
struct Partition {
  std::uint64_t index = 0;
  std::uint64_t count = 1;
};

// The pattern and rates of `options`, with Poisson arrivals. It never ends. `partition.index`
// only selects the random sequence and may exceed the count.
[[nodiscard]] RequestSource make_random_source(const BenchOptions& options,
                                               std::uint32_t page_count, Partition partition);

// The requests of the bulk clients, at uniformly random positions. It never ends.
[[nodiscard]] RequestSource make_bulk_source(const BenchOptions& options, std::uint32_t page_count,
                                             Partition partition);

// Scans the pages repeatedly at `page_rate` per second.
[[nodiscard]] RequestSource make_scan_source(std::uint32_t page_count, std::uint64_t page_rate);

// Visits `page_numbers` in order, and combines consecutive pages into one request.
[[nodiscard]] RequestSource make_list_source(Operation operation,
                                             std::span<const std::uint32_t> page_numbers,
                                             Partition partition);

}  // namespace pagepool::bench
