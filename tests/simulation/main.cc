// Usage: pagepool_simulation [--group] FIRST_SEED SEED_COUNT
//
// Runs the seeds on all CPUs, and stops at the first few failures. A single seed prints its log.

#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <thread>

#include "base/log.h"
#include "simulation/scenario.h"
#include "simulation/scheduler.h"

namespace pagepool::simulation {
namespace {

constexpr std::uint64_t kMaxFailureCount = 5;
constexpr unsigned kSeedTimeoutSeconds = 300;  // Ends a loop that reaches no preemption point.

// Appends one "COUNT NAME" line per counter to `counter_file`.
[[noreturn]] void run_seed(bool is_group, std::uint64_t seed, std::FILE* counter_file) {
  ::alarm(kSeedTimeoutSeconds);
  create_scheduler(seed);
  is_group ? run_group_scenario() : run_scenario();
  for (const auto& [name, count] : get_scheduler().counters) {
    fmt::print(counter_file, "{} {}\n", count, name);
  }
  std::fflush(counter_file);
  ::_exit(0);
}

void print_counters(std::FILE* counter_file) {
  std::ifstream lines(fmt::format("/proc/self/fd/{}", ::fileno(counter_file)));
  std::map<std::string, std::uint64_t> totals;
  std::string name;
  for (std::uint64_t count = 0; lines >> count && std::getline(lines, name);) totals[name] += count;
  for (const auto& [total_name, total] : totals) fmt::print("{:>12}{}\n", total, total_name);
}

int run_seeds(bool is_group, std::uint64_t first_seed, std::uint64_t seed_count) {
  if (seed_count == 1) set_log_descriptor(STDERR_FILENO);
  std::FILE* counter_file = std::tmpfile();
  std::map<pid_t, std::uint64_t> running_seeds;
  std::uint64_t started_count = 0;
  std::uint64_t failure_count = 0;
  do {
    while (running_seeds.size() < std::thread::hardware_concurrency() &&
           started_count < seed_count && failure_count < kMaxFailureCount) {
      const std::uint64_t seed = first_seed + started_count++;
      const pid_t pid = ::fork();
      if (pid == 0) run_seed(is_group, seed, counter_file);
      running_seeds[pid] = seed;
    }
    int status = 1;
    const pid_t pid = ::wait(&status);
    if (status != 0) {
      ++failure_count;
      fmt::print(stderr,
                 "seed {0} failed with signal {1}; repeat it with: pagepool_simulation {2}{0} 1\n",
                 running_seeds[pid], WTERMSIG(status), is_group ? "--group " : "");
    }
    running_seeds.erase(pid);
  } while (!running_seeds.empty() ||
           (started_count < seed_count && failure_count < kMaxFailureCount));
  print_counters(counter_file);
  fmt::print("seeds: {} passed, {} failed\n", started_count - failure_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace pagepool::simulation

int main(int argument_count, char** arguments) {
  const bool is_group = argument_count == 4 && std::string_view(arguments[1]) == "--group";
  if (is_group) {
    --argument_count;
    ++arguments;
  }
  const auto first_seed = pagepool::parse_unsigned(argument_count == 3 ? arguments[1] : "");
  const auto seed_count = pagepool::parse_unsigned(argument_count == 3 ? arguments[2] : "");
  if (!first_seed || !seed_count) {
    fmt::print(stderr, "usage: pagepool_simulation [--group] FIRST_SEED SEED_COUNT\n");
    return 2;
  }
  return pagepool::simulation::run_seeds(is_group, *first_seed, *seed_count);
}
