#include "resize/populate_activity.h"

#include <algorithm>

#include "base/failpoint.h"
#include "registry/pool_chunks.h"
#include "resize/admission.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(20);

}  // namespace

PopulateActivity::PopulateActivity(Participant& participant, ExtentRange extents)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      extents_(extents),
      next_check_time_(get_time() + kMemoryCheckInterval) {
  request_chunks(shared_, extents.end);
}

bool PopulateActivity::stop_threads() {
  if (!population_) return true;
  population_->cancel();
  return population_->poll_result().has_value();
}

// Does nothing until the supervisor has answered.
Status PopulateActivity::start_population() {
  const std::optional<Status> answer = poll_chunk_request(shared_);
  if (!answer) return {};
  PAGEPOOL_TRY(*answer);
  PAGEPOOL_TRY(mapping_.extend_access(extents_.end));
  population_.emplace(shared_, extents_, mapping_.get_extents(extents_.first, extents_.end),
                      get_population_thread_count(shared_.get_config().pool_backing),
                      /*is_paced=*/true);
  return {};
}

Status PopulateActivity::check_remaining_memory() const {
  PAGEPOOL_ASSIGN(MemoryLimits limits, read_memory_limits());
  const std::uint32_t process_count = count_active_slots(shared_);
  // Ranges that got no huge page will need 8 bytes per 4 KiB in every process.
  const std::uint64_t page_table_bytes = population_->get_small_page_bytes() / 512 * process_count;
  limits.host_available_bytes -= std::min(limits.host_available_bytes, page_table_bytes);
  if (auto& available_bytes = limits.cgroup_available_bytes) {
    *available_bytes -= std::min(*available_bytes, page_table_bytes);
  }
  return check_pool_memory(shared_.get_config(), limits, population_->count_remaining_extents(),
                           process_count);
}

ActivityState PopulateActivity::run_step() {
  PAGEPOOL_FAILPOINT("coordinator.during_populate");
  Status status = population_ ? Status() : start_population();
  if (status && !population_) return {};
  const std::optional<Status> result = status ? population_->poll_result() : std::nullopt;
  status = result.value_or(status);
  if (status && get_time() >= next_check_time_) {
    status = check_remaining_memory();
    next_check_time_ = get_time() + kMemoryCheckInterval;
  }
  if (!status) return {.failure = {{ReasonCode::kInsufficientMemory, status.error().message}}};
  return {
      .is_complete = result.has_value(),
      // Each wake-up costs CPU time too, so a long population is polled less often.
      .sleep_duration =
          std::clamp((get_time() - start_time_) / 64, kPollInterval, kMemoryCheckInterval / 2),
      .completed_share = 1 - 1.0 * population_->count_remaining_extents() / extents_.get_count(),
      .cpu_wait_time = population_->take_cpu_wait_time(),
      .populated_extent_count = population_->take_populated_extents()};
}

}  // namespace pagepool
