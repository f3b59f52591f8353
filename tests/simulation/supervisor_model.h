#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "simulation/scheduler.h"
#include "simulation/workload.h"

namespace pagepool::simulation {

// Starts, watches and replaces the processes of one instance with the production calls for slots,
// frames and channels. It stands in for the supervisor, whose sockets and fork are not simulated.
class SupervisorModel {
 public:
  SupervisorModel(Workload& workload, const Instance& instance)
      : workload_(workload),
        instance_(instance),
        waker_(instance.shared, instance.service_descriptors) {}

  void start_services();
  void start_clients();

  // Supervises until `condition` holds; reports a violation if that takes unreasonably long.
  void supervise_until(const std::function<bool()>& condition, const char* description);

  // Runs `function` on a thread without faults, and supervises until it returns.
  void run_to_completion(std::function<void()> function, const char* description);

  void verify_pages();
  [[nodiscard]] bool are_clients_idle() const;

  // Returns a channel whose owner can sleep on a slot, but is no participant.
  ChannelIndex allocate_control_channel();

 private:
  struct Child {
    Process* process;
    Role role;
    SlotIndex slot_index;
    FileDescriptor wake_pipe;
    std::shared_ptr<Connection> connection;
  };

  std::shared_ptr<Connection> open_connection();
  void start_process(Role role, const std::vector<std::shared_ptr<Connection>>& connections);
  void run_child(const Child& child, PoolMapping& mapping);
  void start_control_thread(std::function<void()> function);
  [[nodiscard]] std::string describe_state() const;
  void kill_stalled_children();
  void replace_ended_children();

  Scheduler& scheduler_ = get_scheduler();
  Workload& workload_;
  const Instance& instance_;
  Waker waker_;
  std::list<Child> children_;
  std::vector<ChannelIndex> closed_channels_;
  std::uint32_t control_channel_count_ = 0;
  std::uint32_t control_thread_count_ = 0;
  std::uint32_t attached_thread_count_ = 0;
  std::uint32_t target_attached_count_ = 0;
};

}  // namespace pagepool::simulation
