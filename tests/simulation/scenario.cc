#include "simulation/scenario.h"

#include <set>

#include "access/write_fence.h"
#include "base/log.h"
#include "platform/wait.h"
#include "pool/page_table.h"
#include "pool/pins.h"
#include "pool/volume_table.h"
#include "recovery/recovery.h"
#include "resize/initial_pool.h"
#include "simulation/disk.h"
#include "simulation/simulated_memory.h"
#include "simulation/supervisor_model.h"

namespace pagepool::simulation {
namespace {

InstanceConfig draw_config(Scheduler& scheduler) {
  return {
      .page_size_bytes = kPageSizeBytes,
      .log_block_count = scheduler.draw_element<std::uint64_t>({32, 64, 256}),
      .max_extent_count = 5,
      .max_chunk_size_bytes = std::uint64_t{scheduler.draw_element({12U, 24U})} * kPageSizeBytes,
      .barrier_mode = scheduler.draw_element({BarrierMode::kConcurrent, BarrierMode::kBlocking}),
      .drain_mode = scheduler.draw_element({DrainMode::kLog, DrainMode::kCheckpoint}),
      .pin_timeout_action =
          scheduler.draw_element({PinTimeoutAction::kKill, PinTimeoutAction::kRefuse}),
      .checkpoint_start_percent = scheduler.draw_element({0U, 30U, 90U}),
      .extent_size_bytes = std::uint64_t{12} * kPageSizeBytes,
      .spare_segment_bytes = scheduler.draw_element<std::uint64_t>({2, 4, 16}) * kPageSizeBytes,
      .run_capacity = scheduler.draw_element({3U, 16U}),
      .slot_capacity = 24,
      .channel_capacity = 64,
      .volume_capacity = 4,
      .page_table_node_capacity = 256,
      .hint_capacity = 16};
}

// Each run leaves some kinds of fault out, so that the others reach deeper states.
FaultRates draw_fault_rates(Scheduler& scheduler, bool allows_io_errors) {
  return {
      .switch_interval = scheduler.draw_element({2U, 10U, 100U}),
      .delay_weight = scheduler.draw_element({0.03, 0.1, 0.5}),
      .pause_weight = scheduler.draw_element({0.0, 0.0, 0.001, 0.003}),
      .kill_weight = scheduler.draw_element({0.0, 0.004, 0.02}),
      .slow_io_probability = scheduler.draw_element({0.0, 0.001, 0.01}),
      .io_failure_probability = allows_io_errors ? scheduler.draw_element({0.003, 0.02, 0.2}) : 0,
      .memory_failure_probability = scheduler.draw_element({0.0, 0.1})};
}

void check_frames(const SharedState& shared) {
  const ScopedAtomicSection section;
  const FrameIndex frame_count = shared.header->allocator.allocation_limit.load();
  for (FrameIndex index = 0; index < frame_count; ++index) {
    const FrameState state = shared.descriptors[index].status.load().state;
    SIMULATION_REQUIRE(state == FrameState::kFree || state == FrameState::kResident,
                       "frame {} leaked in state {}", index, static_cast<int>(state));
  }
  SIMULATION_REQUIRE(find_pinning_slots(shared, 0, shared.descriptors.size()).empty(),
                     "a pin leaked");
  for (const ProcessSlot& slot : shared.slots) {
    SIMULATION_REQUIRE(slot.state.load() == SlotState::kFree || slot.liveness.is_held(),
                       "the slot of pid {} leaked", slot.pid.load());
  }
}

// Each node is in one tree or in the queue.
void check_nodes(const SharedState& shared) {
  const ScopedAtomicSection section;
  std::set<NodeIndex> indexes;
  const auto add_node = [&](NodeIndex index) {
    SIMULATION_REQUIRE(indexes.insert(index).second, "page table node {} is used twice", index);
  };
  NodeSupply& supply = shared.header->node_supply;
  for (NodeQueue& queue : supply.queues) {
    for (NodeIndex index = queue.head.load();; index = get_next_node(shared, queue, index).load()) {
      if (index != 0) add_node(index);
      for (const Atomic<PageEntry>& entry : shared.nodes[index].leaf.entries) {
        SIMULATION_REQUIRE(entry.load() == PageEntry(), "free node {} is not empty", index);
      }
      if (index == queue.tail.load()) break;
    }
  }
  for (const VolumeSlot& volume : shared.volumes) {  // Each has at most one leaf.
    NodeIndex index = volume.roots[0].load();
    for (int level = 0; level < 3 && index != 0; ++level) {
      add_node(index);
      index = shared.nodes[index].branch.children[0].load();
    }
  }
  for (NodeIndex index = 1; index <= supply.last_populated.load(); ++index) {
    SIMULATION_REQUIRE(indexes.contains(index), "page table node {} leaked", index);
  }
}

class Scenario {
 public:
  void run() {
    workload_.history.allows_io_errors = scheduler_.draw_boolean(0.25);
    workload_.max_think_time = scheduler_.draw_element<Duration>({200us, 3ms, 30ms});
    for (std::uint64_t crash_count = scheduler_.draw_integer(4); crash_count != 0; --crash_count) {
      start_instance();
      if (scheduler_.draw_boolean(0.3)) {
        sleep_for(scheduler_.draw_duration(100us, 30ms));  // Probably during start or recovery.
      } else {
        wait_for_load();
      }
      crash_instance();
    }
    start_instance();
    wait_for_load();
    scheduler_.fault_rates = {};
    workload_.is_stopping = true;
    scheduler_.notify_waiters();
    sleep_for(10min);
    report_violation("the last start did not finish");
  }

 private:
  void wait_for_load() {
    const std::uint64_t& read_count = scheduler_.counters["reads"];
    const std::uint64_t target_count = read_count + kTotalPageCount + scheduler_.draw_integer(500);
    for (const TimePoint deadline = get_time() + 8s;
         read_count < target_count && get_time() < deadline;) {
      sleep_for(scheduler_.draw_duration(1ms, 10ms));
    }
  }

  void crash_instance() {
    if (scheduler_.draw_boolean(0.6)) {
      ++scheduler_.counters["power losses"];
      scheduler_.halt_other_processes();
      get_disk().lose_power();
    } else {
      ++scheduler_.counters["instance kills"];
      scheduler_.kill_other_processes();
      // A restart follows the supervisor's exit, but not that of its children or of their I/O.
      scheduler_.wait_until([this] { return supervisor_->thread_count == 0; }, Duration::max());
    }
  }

  void start_instance() {
    scheduler_.fault_rates = draw_fault_rates(scheduler_, workload_.history.allows_io_errors);
    supervisor_ = &scheduler_.create_process();
    supervisor_->accepts_faults = false;
    scheduler_.start_thread(*supervisor_, [this] {
      while (true) {
        const Status status = run_instance();
        SIMULATION_REQUIRE(
            workload_.history.allows_io_errors && status.error().code != ErrorCode::kCorruption,
            "the instance does not start: {}", status.error().message);
        log_error("{}", status.error().message);
        scheduler_.fault_rates.io_failure_probability /= 2;
        sleep_for(10ms);
      }
    });
  }

  // Returns only if the start fails.
  Status run_instance() {
    InstanceOptions options{.paths = {"/host/data", "/host/data"},
                            .allow_creation = true,
                            .page_size_bytes = kPageSizeBytes,
                            .log_size_bytes = config_.log_block_count * kBlockSizeBytes,
                            .pool_bytes = 2 * config_.extent_size_bytes,
                            .instance_id = InstanceId{1},
                            .min_log_size_bytes = 0};
    if (workload_.main_volume_id == 0) {
      options.volumes = {{"main", std::uint64_t{kMainPageCount} * kPageSizeBytes},
                         {"scratch", std::uint64_t{kScratchPageCount} * kPageSizeBytes}};
    }
    PAGEPOOL_ASSIGN(const OpenInstance opened, open_instance(options));
    config_.instance_id = opened.record.instance_id;
    config_.start_epoch = opened.record.start_epoch;
    using enum CheckpointMode;
    config_.checkpoint_mode = scheduler_.draw_element({kAuto, kInPlace, kSequential, kSequential});
    config_.spare_bytes =
        scheduler_.draw_element<std::uint64_t>({0, 4, 8, 8, 24, 24}) * config_.spare_segment_bytes;
    config_.set_spare_segment_capacity(opened.spare.segment_capacity);
    Instance instance{
        .shared =
            SharedState::initialize(allocate_segment(SharedState::compute_size(config_)), config_),
        .pool_range = allocate_segment(config_.get_pool_range_bytes(config_.max_extent_count)),
        .paths = opened.paths,
        .lock_descriptor = opened.lock.get_descriptor()};
    get_pool_memory() = {instance.pool_range,
                         std::vector<bool>(instance.shared.descriptors.size())};
    instance.shared.header->supervisor_liveness.acquire();
    PAGEPOOL_TRY(recover_instance(opened, instance.shared));
    PAGEPOOL_ASSIGN(instance.files.log, File::open_path(opened.paths.get_log_path(), O_RDONLY));
    PAGEPOOL_ASSIGN(instance.files.spare, File::open_path(opened.paths.get_spare_path(), O_RDONLY));
    PAGEPOOL_ASSIGN(instance.files.volume_directory,
                    File::open_path(opened.paths.get_volume_directory(), O_RDONLY));
    const double failure_probability =
        std::exchange(scheduler_.fault_rates.memory_failure_probability, 0);
    PAGEPOOL_TRY(create_initial_pool(
        instance.shared, instance.pool_range,
        {opened.pool.generation, opened.pool.pool_bytes / config_.extent_size_bytes}));
    if (!workload_.is_stopping)
      scheduler_.fault_rates.memory_failure_probability = failure_probability;
    for (int& descriptor : instance.service_descriptors)
      descriptor = create_wake_event()->release();
    if (workload_.main_volume_id == 0) {
      const std::vector<VolumeInfo> volumes = VolumeTable(instance.shared).list_volumes();
      workload_.main_volume_id = volumes.at(0).id;
      workload_.scratch_volume_id = volumes.at(1).id;
    }

    SupervisorModel supervisor(workload_, instance);
    supervisor.start_services();
    supervisor.verify_pages();
    supervisor.start_clients();
    supervisor.supervise_until(
        [&] { return workload_.is_stopping && supervisor.are_clients_idle(); },
        "the clients' requests");
    check_final_state(instance, supervisor);
    scheduler_.stop();
    sleep_for(Duration::max());
    return {};
  }

  // Without faults, every resize commits, a checkpoint completes and nothing has leaked.
  void check_final_state(const Instance& instance, SupervisorModel& supervisor) {
    const ChannelIndex channel_index = supervisor.allocate_control_channel();
    const Waker waker(instance.shared, instance.service_descriptors);
    const Lsn lsn = request_checkpoint(instance.shared, waker);
    supervisor.supervise_until(
        [&] { return instance.shared.header->log.checkpointed_lsn.load() >= lsn; },
        "the checkpoint");
    supervisor.run_to_completion(
        [&] {
          for (const std::uint64_t extent_count : {config_.max_extent_count, 1U}) {
            const ControlReply reply =
                resize_pool(workload_, instance, channel_index,
                            {.size_bytes = extent_count * config_.extent_size_bytes});
            SIMULATION_REQUIRE(reply.code == ErrorCode::kOk, "a resize without faults failed: {}",
                               reply.text.get_text());
          }
          sleep_for(20ms);
          check_frames(instance.shared);
          check_nodes(instance.shared);
        },
        "the last resizes");
    supervisor.verify_pages();
  }

  Scheduler& scheduler_ = get_scheduler();
  InstanceConfig config_ = draw_config(scheduler_);
  Workload workload_;
  Process* supervisor_ = nullptr;
};

}  // namespace

void run_scenario() {
  get_disk().entries[""] = std::make_shared<Inode>();
  get_disk().entries[""]->is_directory = true;
  get_disk().sync_directory("");
  Scenario scenario;
  Process& driver = get_scheduler().create_process();
  driver.accepts_faults = false;
  get_scheduler().start_thread(driver, [&] { scenario.run(); });
  get_scheduler().run();
}

}  // namespace pagepool::simulation
