#include "simulation/supervisor_model.h"

#include <algorithm>

#include "checkpoint/checkpointer.h"
#include "platform/wait.h"
#include "pool/frame_holder.h"
#include "registry/channels.h"
#include "registry/pool_chunks.h"
#include "registry/slots.h"
#include "resize/coordinator.h"
#include "resize/kill_requests.h"
#include "resize/resize_status.h"
#include "wal/wal_writer.h"

namespace pagepool::simulation {
namespace {

constexpr Duration kWatchdogInterval = 20ms;
constexpr Duration kProgressTimeout = 60s;

}  // namespace

void SupervisorModel::start_services() {
  for (const Role role : {Role::kWalWriter, Role::kCheckpointer, Role::kCoordinator}) {
    start_process(role, {nullptr});
  }
}

void SupervisorModel::start_clients() {
  for (std::uint64_t count = 1 + scheduler_.draw_integer(3); count != 0; --count) {
    start_process(Role::kWorker, {open_connection()});
  }
  target_attached_count_ = scheduler_.draw_integer(4);
  for (const auto run_client : {run_resize_client, run_cancellation_client, run_volume_client}) {
    if (scheduler_.draw_boolean(0.2)) continue;
    start_control_thread([this, run_client, channel_index = allocate_control_channel()] {
      run_client(workload_, instance_, channel_index);
    });
  }
}

ChannelIndex SupervisorModel::allocate_control_channel() {
  const SharedState& shared = instance_.shared;
  const ChannelIndex channel_index = shared.header->used_channel_count.fetch_add(1);
  shared.channels[channel_index].owner_slot_index.store(shared.slots.size() -
                                                        ++control_channel_count_);
  return channel_index;
}

std::shared_ptr<Connection> SupervisorModel::open_connection() {
  const SharedState& shared = instance_.shared;
  const auto reusable = std::find_if(
      closed_channels_.begin(), closed_channels_.end(),
      [&](ChannelIndex index) { return !notify_pending_requests(shared, waker_, index); });
  const ChannelIndex index = reusable == closed_channels_.end()
                                 ? shared.header->used_channel_count.fetch_add(1)
                                 : *reusable;
  std::erase(closed_channels_, index);
  SIMULATION_REQUIRE(index < shared.channels.size(), "channels leak");
  return std::make_shared<Connection>(
      Connection{index, shared.channels[index].completed_count.load()});
}

// The process has one thread for each element of `connections`.
void SupervisorModel::start_process(Role role,
                                    const std::vector<std::shared_ptr<Connection>>& connections) {
  Process& process = scheduler_.create_process();
  std::vector<const Child*> threads;
  for (const auto& connection : connections) {
    FileDescriptor wake_pipe = *create_wake_pipe();
    const std::optional<SlotIndex> slot_index =
        reserve_slot(instance_.shared, role, process.pid, wake_pipe.get());
    SIMULATION_REQUIRE(slot_index, "slots leak");
    threads.push_back(&children_.emplace_back(
        Child{&process, role, *slot_index, std::move(wake_pipe), connection}));
  }
  process.descriptors = scheduler_.get_current_process().descriptors;
  process.descriptors.erase(instance_.lock_descriptor);
  scheduler_.start_thread(process, [this, &process, threads] {
    const auto mapping = std::make_shared<PoolMapping>(instance_.shared, instance_.pool_range,
                                                       threads.front()->role);
    for (const Child* child : threads) {
      scheduler_.start_thread(process, [this, child, mapping] { run_child(*child, *mapping); });
    }
  });
}

void SupervisorModel::run_child(const Child& child, PoolMapping& mapping) {
  sleep_for(scheduler_.draw_duration(1us, 2ms));
  Participant participant(instance_.shared, mapping, child.slot_index);
  Waker waker(instance_.shared, instance_.service_descriptors);
  const auto serve = [&](Result<std::unique_ptr<Service>> service, ServiceId service_id) {
    if (service) run_service(**service, service_id, participant, waker);
    scheduler_.kill_process(*child.process);
  };
  switch (child.role) {
    case Role::kWalWriter:
      return serve(create_wal_writer(participant, waker, instance_.paths), ServiceId::kWalWriter);
    case Role::kCheckpointer:
      return serve(create_checkpointer(participant, waker, instance_.paths, instance_.files),
                   ServiceId::kCheckpointer);
    case Role::kCoordinator:
      return serve(create_coordinator(participant, waker, instance_.paths),
                   ServiceId::kCoordinator);
    case Role::kWorker:
    case Role::kAttached:
      run_page_client(workload_, instance_, participant, *child.connection);
      sleep_for(scheduler_.draw_duration(1us, 300ms));  // Idle outside the library.
      if (scheduler_.draw_boolean(0.5)) participant.leave();
  }
}

void SupervisorModel::kill_stalled_children() {
  const std::vector<SlotIndex> requested_slots = take_kill_requests(instance_.shared);
  for (const Child& child : children_) {
    const Duration timeout =
        child.role == Role::kAttached ? 2s : instance_.shared.get_config().stall_timeout;
    if (!child.process->is_killed &&
        (scheduler_.get_pause_duration(*child.process) > timeout ||
         std::count(requested_slots.begin(), requested_slots.end(), child.slot_index) != 0)) {
      ++scheduler_.counters["watchdog kills"];
      scheduler_.kill_process(*child.process);
      record_kill(instance_.shared, child.process->pid, child.role, "stall_timeout");
    }
  }
}

void SupervisorModel::replace_ended_children() {
  const SharedState& shared = instance_.shared;
  for (auto child = children_.begin(); child != children_.end();) {
    ProcessSlot& slot = shared.slots[child->slot_index];
    if (!has_owner_ended(slot) && child->process->thread_count != 0) {
      ++child;
      continue;
    }
    reclaim_slot_frames(shared, child->slot_index);
    free_slot(slot);
    if (child->connection)
      notify_pending_requests(shared, waker_, child->connection->channel_index);
    if (child->role == Role::kAttached) {
      closed_channels_.push_back(child->connection->channel_index);
      --attached_thread_count_;
    } else {
      start_process(child->role, {child->connection});
    }
    child = children_.erase(child);
  }
  if (attached_thread_count_ < target_attached_count_ && !workload_.is_stopping) {
    std::vector<std::shared_ptr<Connection>> connections(1 + scheduler_.draw_integer(2));
    std::generate(connections.begin(), connections.end(), [this] { return open_connection(); });
    attached_thread_count_ += connections.size();
    start_process(Role::kAttached, connections);
  }
}

std::string SupervisorModel::describe_state() const {
  const SharedState& shared = instance_.shared;
  const LogState& log = shared.header->log;
  std::string text =
      fmt::format("{}\ntail_lsn={} published_lsn={} oldest_in_flight_lsn={} batches={}/{}\n",
                  format_resize_status(shared), log.tail_lsn.load(), log.published_lsn.load(),
                  log.oldest_in_flight_lsn.load(), log.published_batch_count.load(),
                  log.recorded_batch_count.load());
  for (const Child& child : children_) {
    if (!child.connection) continue;
    text += fmt::format("{} on channel {}: {} reads, {} writes\n", get_role_name(child.role),
                        child.connection->channel_index, child.connection->reads.size(),
                        child.connection->writes.size());
  }
  for (ChannelIndex index = 0; index < shared.header->used_channel_count.load(); ++index) {
    const Channel& channel = shared.channels[index];
    text += fmt::format("channel {}: writes={}/{} is_control_request_pending={}\n", index,
                        channel.completed_count.load(), channel.submitted_count.load(),
                        is_control_request_pending(channel.mailbox));
  }
  return text;
}

void SupervisorModel::supervise_until(const std::function<bool()>& condition,
                                      const char* description) {
  const TimePoint deadline = get_time() + kProgressTimeout;
  while (!condition()) {
    SIMULATION_REQUIRE(get_time() < deadline, "no progress while waiting for {}:\n{}", description,
                       describe_state());
    const std::size_t finished_count = scheduler_.get_finished_thread_count();
    check_committed_size(workload_, instance_.shared);
    kill_stalled_children();
    replace_ended_children();
    answer_chunk_request(instance_.shared, instance_.pool_range);
    scheduler_.wait_until(
        [&] { return scheduler_.get_finished_thread_count() != finished_count || condition(); },
        kWatchdogInterval);
  }
}

void SupervisorModel::start_control_thread(std::function<void()> function) {
  ++control_thread_count_;
  scheduler_.start_thread(scheduler_.get_current_process(), [this, function = std::move(function)] {
    function();
    --control_thread_count_;
  });
}

void SupervisorModel::run_to_completion(std::function<void()> function, const char* description) {
  start_control_thread(std::move(function));
  supervise_until([this] { return control_thread_count_ == 0; }, description);
}

void SupervisorModel::verify_pages() {
  const SharedState& shared = instance_.shared;
  const SlotIndex slot_index = reserve_slot(shared, Role::kAttached, /*pid=*/1, -1).value_or(0);
  run_to_completion(
      [&] {
        PoolMapping mapping(shared, instance_.pool_range);
        Participant participant(shared, mapping, slot_index);
        verify_all_pages(workload_, instance_, participant);
        participant.leave();
      },
      "the read-back");
  free_slot(shared.slots[slot_index]);
}

bool SupervisorModel::are_clients_idle() const {
  const auto is_idle = [](const Child& child) {
    return !child.process->is_killed && get_scheduler().get_pause_duration(*child.process) == 0s &&
           (!child.connection ||
            (child.connection->reads.empty() && child.connection->writes.empty()));
  };
  const auto is_drained = [this](ChannelIndex index) {
    const Channel& channel = instance_.shared.channels[index];
    return channel.completed_count.load() == channel.submitted_count.load();
  };
  return control_thread_count_ == 0 && attached_thread_count_ == 0 &&
         std::all_of(children_.begin(), children_.end(), is_idle) &&
         std::all_of(closed_channels_.begin(), closed_channels_.end(), is_drained);
}

}  // namespace pagepool::simulation
