#include "bench/cpu_partition.h"

#include <fmt/format.h>
#include <sched.h>

#include <cerrno>

namespace pagepool::bench {

Result<std::vector<int>> reserve_cpus(std::uint64_t cpu_count) {
  if (cpu_count == 0) return std::vector<int>();
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof(cpus), &cpus) != 0)
    return make_system_error(errno, "sched_getaffinity");
  std::vector<int> cpu_numbers;
  for (int number = 0; number < CPU_SETSIZE; ++number) {
    if (CPU_ISSET(number, &cpus)) cpu_numbers.push_back(number);
  }
  if (cpu_count >= cpu_numbers.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--reserve-cpus with --threads {} leaves none of the {} usable CPUs to the "
                      "server; lower --threads",
                      cpu_count, cpu_numbers.size());
  }
  // A disk with one queue usually interrupts the last CPU, which therefore stays with the server.
  PAGEPOOL_TRY(bind_to_cpus(std::span(cpu_numbers).subspan(cpu_count)));
  cpu_numbers.resize(cpu_count);
  return cpu_numbers;
}

Status bind_to_cpus(std::span<const int> cpu_numbers) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (const int number : cpu_numbers) CPU_SET(number, &cpus);
  if (::sched_setaffinity(0, sizeof(cpus), &cpus) == 0) return {};
  return make_system_error(errno, "cannot bind a thread to CPUs {}", fmt::join(cpu_numbers, ","));
}

}  // namespace pagepool::bench
