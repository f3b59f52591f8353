#include "store/store_jobs.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
constexpr Duration kBufferRetentionTime = std::chrono::seconds(5);

std::uint64_t get_committed_pool_bytes(const SharedState& shared) {
  return shared.header->barrier.committed.load().extent_count *
         shared.get_config().extent_size_bytes;
}

}  // namespace

StoreSettings get_store_settings(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  return {config.geometry, config.log_block_count,
          shared.header->store.recorded_root.load().log_segment_count != 0, config.spare_bytes};
}

StoreJobs::StoreJobs(Participant& participant, Waker& waker, const DataPaths& paths, SegmentIo& io,
                     JobFailures& failures, StoredMap map, const StoreContents& contents)
    : map_(std::move(map)),
      segments_(io.get_files()),
      context_{participant, participant.get_shared_state(), waker, paths, io, map_, segments_,
               failures},
      settings_(get_store_settings(context_.shared)),
      committer_(context_),
      assigner_(context_, committer_, policy_),
      replacer_(context_, committer_, assigner_),
      sizer_(context_, committer_, assigner_, policy_, settings_, contents),
      sealer_(context_, committer_, assigner_, policy_),
      loader_(context_),
      cleaner_(context_, committer_, assigner_, policy_, loader_.get_repairer()),
      live_counter_(context_, committer_),
      write_back_(context_, committer_) {
  segments_.apply_entries(map_.get_tables().segments.get_entries());
}

Duration StoreJobs::run_step() {
  const std::uint64_t old_sequence = context_.shared.header->store.applied_sequence.load();
  Duration timeout = committer_.run_step();
  if (!committer_.is_ready()) return timeout;
  update_policy();
  assigner_.publish_limits();
  if (get_time() >= check_time_) run_periodic_checks();

  timeout = std::min(timeout, loader_.run_step());
  if (loader_.is_finished()) {
    auto& may_have_unloaded_leaves = context_.shared.header->store.may_have_unloaded_leaves;
    if (may_have_unloaded_leaves.load()) may_have_unloaded_leaves.store(false);
    timeout = std::min(timeout, live_counter_.run_step());
  }
  timeout = std::min(timeout, write_back_.run_step());
  timeout = std::min(timeout, sealer_.run_step());
  timeout = std::min(timeout, replacer_.run_step());
  timeout = std::min(timeout, sizer_.run_step());
  // Counts that are too high would make the cleaner copy segments instead of freeing empty ones.
  const std::uint64_t surplus_count =
      live_counter_.is_finished() ? sizer_.count_surplus_segments() : 0;
  timeout = std::min(timeout, cleaner_.run_step(surplus_count, loader_.is_finished()));
  timeout = std::min(timeout, assigner_.run_step());
  timeout = std::min(timeout, committer_.run_step());
  assigner_.publish_limits();
  const bool has_committed = context_.shared.header->store.applied_sequence.load() != old_sequence;
  return has_committed ? Duration::zero() : timeout;
}

void StoreJobs::update_policy() {
  policy_ = SpacePolicy::make_policy(
      segments_.get_shares(),
      count_buffered_segments(settings_, get_committed_pool_bytes(context_.shared)));
  StoreSpaceState& space = context_.shared.header->store.space;
  const std::uint64_t segment_bytes = settings_.geometry.get_segment_size_bytes();
  space.size_bytes.store(segments_.count_present_segments() * segment_bytes);
  space.free_bytes.store(segments_.count_segments(SegmentState::kFree) * segment_bytes);
  space.live_bytes.store(segments_.get_live_bytes());
}

void StoreJobs::run_periodic_checks() {
  const TimePoint now = get_time();
  check_time_ = now + kCheckInterval;
  segments_.check_locked_segments();
  if (sizer_.count_surplus_segments() != 0 ||
      assigner_.get_headroom() < static_cast<std::int64_t>(policy_.throttle_headroom)) {
    sealer_.request_seal_of_truncations();
  }
  if (!cleaner_.is_idle() || !sealer_.is_idle()) busy_time_ = now;
  context_.io.get_chunks().release_memory(
      now - busy_time_ >= kBufferRetentionTime
          ? 0
          : compute_store_buffer_bytes(settings_, get_committed_pool_bytes(context_.shared)));
}

}  // namespace pagepool
