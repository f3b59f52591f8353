#include "resize/startup_population.h"

#include <utility>

#include "base/log.h"
#include "resize/populate_activity.h"
#include "resize/release_activity.h"

namespace pagepool {
namespace {

constexpr Duration kPopulationRetryInterval = std::chrono::seconds(3);

}  // namespace

StartupPopulation::StartupPopulation(Participant& participant, MappingPacer& pacer)
    : participant_(participant), shared_(participant.get_shared_state()), pacer_(pacer) {}

bool StartupPopulation::stop_threads() {
  if (activity_ && activity_->stop_threads()) activity_.reset();
  return !activity_;
}

Duration StartupPopulation::run_step() {
  const InstanceConfig& config = shared_.get_config();
  if (get_time() < retry_time_) return Duration::max();
  const CommittedSize size = shared_.header->barrier.committed.load();
  if (!activity_) {
    if (shared_.header->allocator.allocation_limit.load() ==
        config.get_frame_count(size.extent_count))
      return Duration::max();
    // Its timeout of 0 gives the population every thread that a grow may have.
    operation_ = {.old_size = size,
                  .old_usable_extent_count = count_allocatable_extents(shared_),
                  .target_extent_count = size.extent_count,
                  .start_time = get_time(),
                  .phase_start_time = get_time()};
    // The memory checks cannot tell what an earlier attempt left, so that is released first.
    activity_ = std::make_unique<ReleaseActivity>(
        participant_, exclude_usable_extents(shared_, operation_.get_changed_extents()));
    is_releasing_ = true;
  }
  if (is_releasing_) {
    if (!activity_->stop_threads()) return kPollInterval;  // That completes it without pacing.
    activity_ = std::make_unique<PopulateActivity>(shared_, pacer_, operation_);
    is_releasing_ = false;
  }
  if (operation_.reason_code != ReasonCode::kNone) {
    if (stop_threads()) retry_time_ = get_time() + kPopulationRetryInterval;
    return kPollInterval;
  }
  const ActivityState state = activity_->run_step();
  operation_.populated_extent_count += state.populated_extent_count;
  if (state.failure) {
    operation_.reason_code = state.failure->reason_code;
    if (!std::exchange(has_failed_, true)) {
      log_warning("cannot populate the rest of the pool: {}; retrying every {}",
                  state.failure->reason, format_duration(kPopulationRetryInterval));
    }
  } else if (state.is_complete) {
    log_info("populated the whole pool of {}",
             format_size(size.extent_count * config.extent_size_bytes));
    activity_.reset();
  }
  return state.sleep_duration;
}

}  // namespace pagepool
