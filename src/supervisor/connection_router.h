#pragma once

#include <deque>
#include <functional>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "server/event_loop.h"
#include "server/worker/worker.h"
#include "supervisor/channel_allocator.h"
#include "supervisor/input_watcher.h"
#include "supervisor/instance.h"

namespace pagepool {

// Keeps the socket of every RESP connection, and decides which worker serves it. No call blocks.
class ConnectionRouter {
 public:
  struct Callbacks {
    std::function<bool(SlotIndex)> is_responsive;  // Whether a worker may receive connections.
    std::function<void(SlotIndex)> on_hangup;      // The worker's control socket has ended.
  };

  ConnectionRouter(const RunningInstance& instance, EventLoop& loop, ChannelAllocator& channels,
                   Callbacks callbacks)
      : table_(instance.connections),
        log_(instance.shared.header->log),
        config_(instance.shared.get_config()),
        peer_socket_(instance.peer_sockets.local_end.get()),
        loop_(loop),
        channels_(channels),
        callbacks_(std::move(callbacks)) {}

  struct WorkerDescriptors {
    int supervisor_wake_pipe;  // Open until remove_worker().
    FileDescriptor wake_pipe;  // These two are the worker's, and have the lowest free numbers.
    FileDescriptor control_socket;
  };
  Result<WorkerDescriptors> add_worker(SlotIndex slot_index);

  // Takes back the connections of a worker that has ended and whose frames have been reclaimed.
  void remove_worker(SlotIndex slot_index);

  // Stops counting a worker that is fenced but has not ended, so that it gets a replacement, and
  // takes back the connections that its last system call cannot change. May be called repeatedly.
  void abandon_worker(SlotIndex slot_index, bool may_be_in_system_call);

  // Asks the worker with the fewest connections to exit, and returns it.
  SlotIndex retire_worker();

  // Makes the worker run a step.
  void wake_worker(SlotIndex slot_index) const;

  // Returns the channel, unless the connection was refused.
  std::optional<ChannelIndex> add_connection(FileDescriptor socket, AccessLevel access_level,
                                             bool is_member_only = false);
  // Sends an error that names `limit`.
  void refuse_client(const FileDescriptor& socket, std::string_view limit);
  void count_refused_client() { table_.server->refused_client_count.add_as_owner(1); }

  // Returns how many connections a member of a group accepts beyond its limit for clients.
  [[nodiscard]] std::size_t get_member_reserve_count() const {
    return config_.is_group_member ? 8 : 0;
  }
  [[nodiscard]] bool has_channel_for_client() const {
    return !config_.is_group_member ||
           channels_.count_allocated_channels() + get_member_reserve_count() <
               config_.channel_capacity;
  }

  // Assigns waiting connections and sends queued messages. Returns false if some remain.
  bool dispatch_connections();

  // Frees the buffers of one closed connection. Returns true if others remain.
  bool release_closed_buffers();

  // Starts moving connections, one at a time, until the workers' counts differ by at most 1.
  void balance_connections();

  // Returns the workers that have an unread wake-up, message or request.
  [[nodiscard]] std::vector<SlotIndex> find_unread_input();
  [[nodiscard]] bool has_connections(SlotIndex slot_index) const {
    return !workers_.at(slot_index).channel_indexes.empty();
  }

  [[nodiscard]] std::size_t get_link_count() const { return workers_.size(); }
  // Unlike get_link_count(), excludes the workers that were asked to exit.
  [[nodiscard]] std::size_t get_worker_count() const { return workers_by_load_.size(); }
  [[nodiscard]] std::size_t get_connection_count() const { return sockets_.size(); }
  [[nodiscard]] bool has_assigned_connections() const { return !owners_.empty(); }
  [[nodiscard]] const std::unordered_map<ChannelIndex, FileDescriptor>& get_sockets() const {
    return sockets_;
  }

 private:
  struct WorkerLink {
    FileDescriptor wake_pipe;
    FileDescriptor control_socket;
    EventLoop::Watch watch;
    std::unordered_set<ChannelIndex> channel_indexes;
    std::vector<WorkerMessage> unsent_messages;
    std::optional<ChannelIndex> releasing_index;
  };

  void receive_messages(SlotIndex slot_index);
  void queue_message(SlotIndex slot_index, WorkerMessage message);
  bool flush_messages(SlotIndex slot_index);
  void set_ownership(SlotIndex slot_index, ChannelIndex channel_index, bool is_owner);
  void close_connection(ChannelIndex channel_index);
  void disconnect_client(ChannelIndex channel_index, std::uint64_t accept_sequence);
  [[nodiscard]] std::optional<SlotIndex> find_least_loaded_worker() const;

  const ConnectionTable& table_;
  const LogState& log_;
  const InstanceConfig& config_;
  int peer_socket_;
  EventLoop& loop_;
  ChannelAllocator& channels_;
  Callbacks callbacks_;
  std::unordered_map<ChannelIndex, FileDescriptor> sockets_;
  std::unordered_map<ChannelIndex, SlotIndex> owners_;
  InputWatcher input_watcher_;  // Of the sockets and the wake pipes.
  std::deque<ChannelIndex> unassigned_indexes_;
  std::set<ChannelIndex> closed_indexes_with_large_buffers_;
  std::unordered_map<SlotIndex, WorkerLink> workers_;
  std::set<std::pair<std::size_t, SlotIndex>> workers_by_load_;  // By connection count.
  std::set<SlotIndex> workers_with_unsent_messages_;
};

}  // namespace pagepool
