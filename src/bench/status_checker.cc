#include "bench/status_checker.h"

namespace pagepool::bench {
namespace {

constexpr std::uint64_t kPoolSizeUnitBytes = 64 * kMiB;

Violation describe_transition(std::string_view problem, const PoolStatus& earlier,
                              const PoolStatus& later) {
  return {ViolationKind::kStatus,
          fmt::format("{}: generation {} ({}) was followed by generation {} ({})", problem,
                      earlier.generation, format_size(earlier.pool_bytes), later.generation,
                      format_size(later.pool_bytes))};
}

}  // namespace

std::optional<Violation> check_status_order(const PoolStatus& earlier, const PoolStatus& later) {
  if (later.instance_id != earlier.instance_id) {
    return describe_transition("the instance id changed", earlier, later);
  }
  if (later.generation < earlier.generation) {
    return describe_transition("the generation decreased", earlier, later);
  }
  if (later.generation == earlier.generation && later.pool_bytes != earlier.pool_bytes) {
    return describe_transition("one generation has two sizes", earlier, later);
  }
  return std::nullopt;
}

std::optional<Violation> check_resize_effect(const PoolStatus& before, const PoolStatus& after,
                                             std::uint64_t target_bytes, std::string_view outcome) {
  target_bytes = round_down(target_bytes, kPoolSizeUnitBytes);
  const std::uint64_t increment = target_bytes == before.pool_bytes ? 0 : 1;
  const bool is_applied =
      after.generation == before.generation + increment && after.pool_bytes == target_bytes;
  const bool is_unchanged =
      after.generation == before.generation && after.pool_bytes == before.pool_bytes;
  if (outcome == "committed" ? is_applied : is_unchanged || (outcome == "unknown" && is_applied)) {
    return std::nullopt;
  }
  return describe_transition(
      fmt::format("resize to {} with outcome {}", format_size(target_bytes), outcome), before,
      after);
}

std::optional<Violation> check_process_generations(std::span<const ServerProcess> processes,
                                                   std::uint64_t generation) {
  for (const ServerProcess& process : processes) {
    if (process.generation == generation) continue;
    return Violation{ViolationKind::kStatus,
                     fmt::format("{} {} is on generation {} after generation {} committed",
                                 process.role, process.pid, process.generation, generation)};
  }
  return std::nullopt;
}

}  // namespace pagepool::bench
