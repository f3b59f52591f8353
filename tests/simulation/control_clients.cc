#include "pool/stopped_pool.h"
#include "resize/pin_wait.h"
#include "simulation/library_handle.h"
#include "simulation/resp_connection.h"
#include "simulation/state_checks.h"

namespace pagepool::simulation {
namespace {

// Changes the scratch volume, with RESP commands or through the library.
class VolumeClient {
 public:
  explicit VolumeClient(Workload& workload) : workload_(workload) {
    if (scheduler_.draw_boolean(0.5)) {
      connection_.emplace(workload.history);
    } else {
      handle_ = attach_handle(kClientSocketPath);
    }
  }

  void run_requests() {
    workload_.refresh_volumes();
    while (!workload_.is_stopping || workload_.retained_page_count) {
      for (workload_.select_instance(); workload_.shared.header->log.write_errno.load() != 0;
           workload_.select_instance())
        sleep_for(20ms);
      if (workload_.retained_page_count) {
        advance_cycle(*workload_.retained_page_count);
        continue;
      }
      sleep_for(scheduler_.draw_duration(2ms, 300ms));
      if (scheduler_.draw_boolean(0.2)) {
        rename_volume(scheduler_.draw_element({"scratch", "renamed"}));
      } else {
        workload_.retained_page_count = scheduler_.draw_integer(4);
      }
    }
  }

 private:
  // Removes the pages beyond `retained_count`, and then restores the size.
  void advance_cycle(std::uint32_t retained_count) {
    const PageIndex first_index = kMainPageCount + retained_count;
    workload_.history.start_removal(first_index);
    const std::uint32_t page_count = workload_.refresh_volumes();
    const std::uint32_t target_count =
        workload_.is_restoring_volume ? kScratchPageCount : retained_count;
    if (page_count != target_count) {
      check_result(change_size(page_count, target_count));
    } else if (!std::exchange(workload_.is_restoring_volume, !workload_.is_restoring_volume)) {
      workload_.history.finish_removal(first_index);
      // Lets a checkpoint or a crash find the volume truncated or deleted.
      if (scheduler_.draw_boolean(0.3)) sleep_for(scheduler_.draw_duration(1ms, 100ms));
    } else {
      workload_.history.finish_restoration(first_index);
      workload_.retained_page_count.reset();
    }
  }

  // A page count of 0 means that the volume does not exist.
  Status change_size(std::uint32_t old_page_count, std::uint32_t page_count) {
    const std::string name = workload_.scratch_name;
    VolumeId id = workload_.scratch_volume_id;
    workload_.scratch_checker.start_operation({page_count == 0 ? "" : name, page_count});
    if (connection_) {
      if (page_count == 0)
        return connection_->execute_command({"VOLUME.DELETE", name}).get_status();
      return connection_
          ->execute_command({old_page_count == 0 ? "VOLUME.CREATE" : "VOLUME.RESIZE", name,
                             std::to_string(page_count * kPageSizeBytes)})
          .get_status();
    }
    if (page_count == 0) return convert_result(pagepool_delete_volume(handle_, id));
    return convert_result(old_page_count == 0
                              ? pagepool_create_volume(handle_, name.c_str(), page_count, &id)
                              : pagepool_resize_volume(handle_, id, page_count));
  }

  void rename_volume(const char* name) {
    workload_.history.set_renaming(kMainPageCount, true);
    workload_.scratch_checker.start_operation({name, kScratchPageCount});
    check_result(
        connection_
            ? connection_->execute_command({"VOLUME.RENAME", workload_.scratch_name, name})
                  .get_status()
            : convert_result(pagepool_rename_volume(handle_, workload_.scratch_volume_id, name)));
    workload_.refresh_volumes();
  }

  void check_result(const Status& status) {
    const ErrorCode code = status ? ErrorCode::kOk : status.error().code;
    // The next client uses the new primary.
    if (workload_.history.allows_failover &&
        (code == ErrorCode::kReadOnly || code == ErrorCode::kOutcomeUnknown))
      scheduler_.kill_process(scheduler_.get_current_process());
    const bool is_io_error =
        code == ErrorCode::kIo || (code == ErrorCode::kOutcomeUnknown &&
                                   workload_.shared.header->volume_operation.log_errno != 0);
    SIMULATION_REQUIRE(status || (is_io_error && workload_.history.allows_io_errors),
                       "a volume operation failed: {}", status.error().message);
    if (status) workload_.scratch_checker.acknowledge_operation();
    ++scheduler_.counters["volume operations"];
  }

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  std::optional<RespConnection> connection_;
  pagepool_handle* handle_ = nullptr;
};

bool is_pool_populated(const SharedState& shared) {
  const ScopedAtomicSection section;
  return shared.header->allocator.allocation_limit.load() >=
         shared.get_config().get_frame_count(shared.header->barrier.committed.load().extent_count);
}

// The PredecessorMonitor marks an earlier start's extents as retained at any time between resizes,
// and the MemoryMonitor frees them afterwards.
bool is_predecessor_release_pending(const SharedState& shared) {
  const ScopedAtomicSection section;
  if (shared.header->takeover.predecessor_count == 0) return false;
  const auto pools = attach_stopped_pools(shared.header->takeover.get_predecessors());
  return has_unpinned_retained_memory(shared) ||
         std::ranges::any_of(*pools, [](const StoppedPool& pool) {
           return pool.get_header().pool_state.load() != PoolState::kReleased;
         });
}

bool is_start_settled(const SharedState& shared, std::uint64_t earlier_start_epoch,
                      bool was_release_pending) {
  const ScopedAtomicSection section;
  return !shared.header->restart.has_reached(RestartStage::kDraining) &&
         (shared.get_config().start_epoch == earlier_start_epoch
              ? !was_release_pending || !has_unpinned_retained_memory(shared)
              : is_pool_populated(shared) && !has_unpinned_retained_memory(shared));
}

bool is_grow_serving(const SharedState& shared) {
  const ScopedAtomicSection section;
  return shared.header->mapping.usable_extent_count.load() >
             shared.header->barrier.committed.load().extent_count &&
         shared.header->resize.operation.load().is_reversible();
}

// A rollback replies after kMinPinWait although a write holds its frames, and completes afterwards.
bool is_long_rollback_incomplete(const SharedState& shared) {
  const ScopedAtomicSection section;
  const ResizeOperation operation = shared.header->resize.operation.load();
  return operation.is_grow() &&
         operation.phase_durations[static_cast<std::size_t>(ResizePhase::kRollback)] >=
             kMinPinWait &&
         (shared.header->mapping.bounds.load().max_extent_count >
              shared.header->barrier.committed.load().extent_count ||
          has_unpinned_retained_memory(shared));
}

}  // namespace

void run_volume_client(Workload& workload) { VolumeClient(workload).run_requests(); }

Status resize_pool(Workload& workload, RespConnection& connection, std::uint32_t extent_count,
                   std::optional<Duration> timeout) {
  const SharedState& shared = workload.shared;
  const CommittedSize old_size = shared.header->barrier.committed.load();
  const std::uint64_t start_epoch = shared.get_config().start_epoch;
  const bool was_release_pending = is_predecessor_release_pending(shared);
  std::vector<std::string> command{
      "POOL.RESIZE", std::to_string(extent_count * shared.get_config().extent_size_bytes)};
  if (timeout) command.insert(command.end(), {"TIMEOUT", std::to_string(*timeout / 1ms)});
  const Reply reply = connection.execute_command(command);
  if (is_long_rollback_incomplete(shared)) ++get_scheduler().counters["rollbacks completed later"];
  while (is_long_rollback_incomplete(shared)) sleep_for(20ms);
  // The population that the start left continues after the resize.
  if (shared.get_config().max_eager_extent_count < old_size.extent_count &&
      !is_pool_populated(shared)) {
    ++get_scheduler().counters["resizes of partly populated pools"];
    while (!is_pool_populated(shared)) sleep_for(20ms);
  }
  // The check below is then exact. The other resizes can meet memory that was just unpinned.
  while (old_size.generation % 4 == 0 && has_unpinned_retained_memory(shared)) sleep_for(20ms);

  // A restart since the request begins another population, and frees what it inherited beyond the
  // pool.
  while (!is_start_settled(shared, start_epoch, was_release_pending)) sleep_for(20ms);

  const ScopedAtomicSection section;
  Status status = reply.get_status();
  const bool is_committed = status && extent_count != old_size.extent_count;
  const CommittedSize expected_size =
      is_committed ? CommittedSize{old_size.generation + 1U, extent_count} : old_size;
  SIMULATION_REQUIRE(shared.header->barrier.committed.load() == expected_size,
                     "P2: the committed size contradicts the reply {}", reply.text);
  check_committed_size(workload);
  check_settled_pool(shared, is_committed);
  auto& counters = get_scheduler().counters;
  if (is_committed) ++counters["resizes COMMITTED"];
  if (!status) ++counters["resizes " + reply.text.substr(0, reply.text.find(" retry"))];
  return status;
}

void run_resize_client(Workload& workload) {
  Scheduler& scheduler = get_scheduler();
  RespConnection connection(workload.history);
  while (!workload.is_stopping) {
    std::optional<Duration> timeout;
    if (scheduler.draw_boolean(0.3)) timeout = scheduler.draw_duration(1ms, 1s);
    if (scheduler.draw_boolean(0.1)) timeout = 2s;  // The shortest that kills for a pin.
    std::ignore = resize_pool(
        workload, connection,
        1 + scheduler.draw_integer(workload.shared.get_config().max_extent_count), timeout);
    sleep_for(scheduler.draw_duration(1us, 30ms));
  }
}

void run_cancellation_client(Workload& workload) {
  RespConnection connection(workload.history);
  while (!workload.is_stopping) {
    sleep_for(get_scheduler().draw_duration(2ms, 500ms));
    // A grow serves before its commit for only a few milliseconds.
    const TimePoint deadline = get_time() + get_scheduler().draw_element<Duration>({0s, 300ms});
    while (!is_grow_serving(workload.shared) && get_time() < deadline) sleep_for(3ms);
    if (is_grow_serving(workload.shared))
      ++get_scheduler().counters["cancellations of serving grows"];
    connection.execute_command({"POOL.CANCEL"});
  }
}

void run_worker_count_client(Workload& workload) {
  Scheduler& scheduler = get_scheduler();
  RespConnection connection(workload.history);
  while (!workload.is_stopping) {
    sleep_for(scheduler.draw_duration(20ms, 1s));
    const Reply reply =
        connection.execute_command({"POOL.WORKERS", std::to_string(1 + scheduler.draw_integer(3))});
    SIMULATION_REQUIRE(reply.get_status(), "POOL.WORKERS failed: {}", reply.text);
    ++scheduler.counters["worker count requests"];
  }
}

}  // namespace pagepool::simulation
