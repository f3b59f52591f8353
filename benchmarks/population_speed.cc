// Prints the milliseconds that populating shared memory takes with one thread per CPU and no load.

#include <atomic>
#include <future>
#include <vector>

#include "platform/clock.h"
#include "platform/memory_limits.h"
#include "platform/shared_memory.h"

namespace pagepool {
namespace {

Result<Duration> measure_population(std::string_view size_text, std::string_view backing_name) {
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, parse_size(size_text));
  const PageBacking backing = backing_name == "hugetlb"       ? PageBacking::kHugetlb
                              : backing_name == "small_pages" ? PageBacking::kSmallPages
                                                              : PageBacking::kTransparentHugePages;
  const std::uint64_t chunk_count = divide_rounding_up(size_bytes, kHugePageSizeBytes);
  PAGEPOOL_ASSIGN(const SharedSegment segment,
                  SharedSegment::create(chunk_count * kHugePageSizeBytes, backing));
  if (backing == PageBacking::kTransparentHugePages) {
    PAGEPOOL_TRY(request_huge_pages(segment.get_range()));
  }
  std::atomic<std::uint64_t> next_index = 0;
  const auto populate_chunks = [&]() -> Status {
    for (std::uint64_t index = next_index++; index < chunk_count; index = next_index++) {
      PAGEPOOL_TRY(populate_memory(
          segment.get_range().subspan(index * kHugePageSizeBytes, kHugePageSizeBytes), backing));
    }
    return {};
  };
  const TimePoint start_time = get_time();
  std::vector<std::future<Status>> results(count_usable_cpus());
  for (auto& result : results) result = std::async(std::launch::async, populate_chunks);
  for (auto& result : results) PAGEPOOL_TRY(result.get());
  return get_time() - start_time;
}

}  // namespace
}  // namespace pagepool

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: population_speed SIZE small_pages|transparent_huge_pages|hugetlb\n");
    return 2;
  }
  const auto duration = pagepool::measure_population(arguments[1], arguments[2]);
  if (!duration) {
    fmt::print(stderr, "{}\n", duration.error().message);
    return 1;
  }
  fmt::print("{}\n", 1000 * pagepool::to_seconds(*duration));
}
