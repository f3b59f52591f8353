#include "pool/volume_table.h"
#include "registry/channels.h"
#include "simulation/scheduler.h"
#include "simulation/simulated_memory.h"
#include "simulation/workload.h"

namespace pagepool::simulation {
namespace {

template <typename Request>
ControlReply call_service(const Instance& instance, ChannelIndex channel_index, ServiceId service,
                          const Request& request) {
  const Waker waker(instance.shared, instance.service_descriptors);
  const Channel& channel = instance.shared.channels[channel_index];
  submit_control_request(instance.shared, waker, channel_index, service, /*tag=*/0, request);
  while (true) {
    WaitTicket ticket(instance.shared.slots[channel.owner_slot_index.load()].waiter);
    if (!is_control_request_pending(channel.mailbox)) return channel.mailbox.reply;
    ticket.wait_for_wake(Duration::max());
  }
}

// Returns the next request of the scratch volume's cycle, or nothing if it has taken effect.
std::optional<VolumeRequest> choose_volume_request(Workload& workload, const SharedState& shared,
                                                   std::uint32_t page_count) {
  const std::vector<VolumeInfo> volumes = VolumeTable(shared).list_volumes();
  SIMULATION_REQUIRE(volumes.size() <= 2, "a volume was created twice");
  if (volumes.size() == 1) {
    SIMULATION_REQUIRE(workload.retained_page_count == 0U, "P1: the scratch volume is lost");
    if (page_count == 0) return std::nullopt;
    return VolumeRequest{VolumeOperation::kCreate, 0, page_count, VolumeName("scratch")};
  }
  workload.scratch_volume_id = volumes[1].id;
  if (volumes[1].page_count == page_count) return std::nullopt;
  return VolumeRequest{page_count == 0 ? VolumeOperation::kDelete : VolumeOperation::kResize,
                       volumes[1].id, page_count};
}

void check_settled_pool(const SharedState& shared, bool is_committed) {
  const CommittedSize committed = shared.header->barrier.committed.load();
  const FrameIndex frame_count = shared.get_config().get_frame_count(committed.extent_count);
  SIMULATION_REQUIRE(shared.header->allocator.allocation_limit.load() == frame_count,
                     "P5: the allocation limit is not the committed size");
  for (FrameIndex index = 0; index < shared.descriptors.size(); ++index) {
    SIMULATION_REQUIRE(get_pool_memory().populated_blocks[index] == (index < frame_count),
                       "P5: frame {} has the wrong backing in a pool of {} frames", index,
                       frame_count);
    SIMULATION_REQUIRE(index >= frame_count ||
                           shared.descriptors[index].status.load().state != FrameState::kRetired,
                       "P5: frame {} of {} is still retired", index, frame_count);
  }
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    const bool is_live = slot.state.load() == SlotState::kActive && slot.liveness.is_held();
    // A process that is still joining is not listed, and uses no frame before it has arrived.
    SIMULATION_REQUIRE(!is_committed || !is_live || slot.arrived_generation.load() == 0 ||
                           slot.arrived_generation.load() >= committed.generation,
                       "P2: pid {} is not on the committed generation", slot.pid.load());
  }
}

}  // namespace

void run_volume_client(Workload& workload, const Instance& instance, ChannelIndex channel_index) {
  Scheduler& scheduler = get_scheduler();
  const auto execute_request = [&](const VolumeRequest& request) {
    const ControlReply reply =
        call_service(instance, channel_index, ServiceId::kCheckpointer, request);
    SIMULATION_REQUIRE(reply.code == ErrorCode::kOk ||
                           (reply.code == ErrorCode::kIo && workload.history.allows_io_errors),
                       "a volume operation failed: {}", reply.text.get_text());
    ++scheduler.counters["volume operations"];
  };
  while (!workload.is_stopping || workload.retained_page_count) {
    if (!workload.retained_page_count) {
      sleep_for(scheduler.draw_duration(2ms, 300ms));
      if (scheduler.draw_boolean(0.2)) {
        execute_request({VolumeOperation::kRename, workload.scratch_volume_id, 0,
                         VolumeName(scheduler.draw_element({"scratch", "renamed"}))});
        continue;
      }
      workload.retained_page_count = scheduler.draw_integer(4);
    }
    const std::uint32_t retained_count = *workload.retained_page_count;
    workload.history.start_removal(kMainPageCount + retained_count);
    if (const auto request = choose_volume_request(
            workload, instance.shared,
            workload.is_restoring_volume ? kScratchPageCount : retained_count)) {
      execute_request(*request);
    } else if (!std::exchange(workload.is_restoring_volume, !workload.is_restoring_volume)) {
      workload.history.finish_removal(kMainPageCount + retained_count);
    } else {
      workload.history.finish_restoration(kMainPageCount + retained_count);
      workload.retained_page_count.reset();
    }
  }
}

void check_committed_size(Workload& workload, const SharedState& shared) {
  const ScopedAtomicSection section;
  const std::uint64_t generation = shared.header->barrier.committed.load().generation;
  const std::uint64_t extent_count = shared.header->barrier.committed.load().extent_count;
  auto& extent_counts = workload.extent_counts;
  const std::uint64_t last_generation =
      extent_counts.empty() ? generation : extent_counts.rbegin()->first;
  SIMULATION_REQUIRE(generation - last_generation <= 1, "P2: generation {} follows generation {}",
                     generation, last_generation);
  SIMULATION_REQUIRE(
      extent_counts.try_emplace(generation, extent_count).first->second == extent_count,
      "P2: generation {} has two sizes", generation);
}

ControlReply resize_pool(Workload& workload, const Instance& instance, ChannelIndex channel_index,
                         const ResizeRequest& request) {
  const SharedState& shared = instance.shared;
  const CommittedSize old_size = shared.header->barrier.committed.load();
  const ControlReply reply =
      call_service(instance, channel_index, ServiceId::kCoordinator, request);

  const ScopedAtomicSection section;
  const std::uint64_t extent_count = request.size_bytes / shared.get_config().extent_size_bytes;
  const bool is_committed = reply.code == ErrorCode::kOk && extent_count != old_size.extent_count;
  const CommittedSize expected_size =
      is_committed ? CommittedSize{old_size.generation + 1U, extent_count} : old_size;
  const std::string_view text = reply.text.get_text();
  SIMULATION_REQUIRE(shared.header->barrier.committed.load() == expected_size,
                     "P2: the committed size contradicts the reply {}", text);
  check_committed_size(workload, shared);
  check_settled_pool(shared, is_committed);
  if (is_committed) ++get_scheduler().counters["resizes COMMITTED"];
  if (reply.code != ErrorCode::kOk) {
    ++get_scheduler().counters[fmt::format("resizes {}", text.substr(0, text.find(" retry")))];
  }
  return reply;
}

void run_resize_client(Workload& workload, const Instance& instance, ChannelIndex channel_index) {
  Scheduler& scheduler = get_scheduler();
  const InstanceConfig& config = instance.shared.get_config();
  while (!workload.is_stopping) {
    ResizeRequest request{.size_bytes = (1 + scheduler.draw_integer(config.max_extent_count)) *
                                        config.extent_size_bytes};
    if (scheduler.draw_boolean(0.3)) request.timeout = scheduler.draw_duration(1ms, 1s);
    resize_pool(workload, instance, channel_index, request);
    sleep_for(scheduler.draw_duration(1us, 30ms));
  }
}

void run_cancellation_client(Workload& workload, const Instance& instance,
                             ChannelIndex channel_index) {
  while (!workload.is_stopping) {
    sleep_for(get_scheduler().draw_duration(2ms, 500ms));
    call_service(instance, channel_index, ServiceId::kCoordinator,
                 ResizeRequest{.is_cancellation = true});
  }
}

}  // namespace pagepool::simulation
