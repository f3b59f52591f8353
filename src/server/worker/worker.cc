#include "server/worker/worker.h"

#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <deque>
#include <unordered_map>

#include "base/check.h"
#include "base/failpoint.h"
#include "platform/socket.h"
#include "platform/wait.h"
#include "server/worker/client_connection.h"
#include "server/worker/fault_attribution.h"

namespace pagepool {
namespace {

// Bounds a step, and so the delay of a barrier, of a completed write and of a read's submission.
constexpr std::size_t kMaxStepBatchCount = 64;
// For conditions of which nobody notifies the worker.
constexpr Duration kConditionPollInterval = std::chrono::milliseconds(2);
constexpr int kMaxEventCount = 256;
constexpr std::uint32_t kHangupEvents = EPOLLRDHUP | EPOLLHUP | EPOLLERR;
constexpr std::uint32_t kSocketEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

// Values of epoll_event::data that are not the address of an OwnedConnection.
enum EventSource : std::uint64_t { kWakePipe, kControlSocket, kReadCompletions };

struct OwnedConnection {
  OwnedConnection(CommandEnvironment& environment, SlotIndex slot_index, ChannelIndex index,
                  FileDescriptor descriptor)
      : channel_index(index),
        socket(std::move(descriptor)),
        connection(environment, slot_index, index, socket.get()) {}

  ChannelIndex channel_index;
  FileDescriptor socket;
  bool is_in_run_queue = false;
  bool is_in_wait_list = false;
  bool is_watching_output = false;
  ClientConnection connection;
};

// The event loop. It decides when each connection runs, and knows nothing about requests.
class Worker {
 public:
  explicit Worker(const WorkerResources& resources)
      : resources_(resources),
        participant_(resources.participant),
        reader_(participant_, resources.files),
        writer_(participant_, resources.waker),
        environment_{participant_.get_shared_state(),
                     resources.connections,
                     resources.waker,
                     reader_,
                     writer_,
                     resources.passwords,
                     [this] { send_message({WorkerMessageType::kWorkerCountChanged}); },
                     [this](ChannelIndex index, std::uint64_t accept_sequence) {
                       send_message({WorkerMessageType::kDisconnectClient, index, accept_sequence});
                     }} {}

  Status run_event_loop() {
    epoll_.reset(::epoll_create1(EPOLL_CLOEXEC));
    if (!epoll_.is_valid()) return make_system_error(errno, "cannot create an epoll instance");
    PAGEPOOL_TRY(update_watch(EPOLL_CTL_ADD, resources_.wake_pipe, EPOLLIN, kWakePipe));
    PAGEPOOL_TRY(update_watch(EPOLL_CTL_ADD, resources_.control_socket, EPOLLIN, kControlSocket));
    while (!is_exiting_) {
      WaitTicket ticket(participant_.get_slot().waiter);
      PAGEPOOL_TRY(run_step());
      PAGEPOOL_TRY(submit_reads());
      flush_messages();
      PAGEPOOL_TRY(wait_for_events(ticket));
    }
    return {};
  }

 private:
  Status run_step() {
    const ScopedStep step(participant_);
    const TimePoint now = get_time();
    if (now >= maintenance_time_) run_maintenance();
    const bool is_poll_due = now >= poll_time_;
    if (is_poll_due) poll_time_ = TimePoint::max();
    reader_.process_completions();
    resume_waiting_connections(is_poll_due);
    for (std::size_t count = std::min(run_queue_.size(), kMaxStepBatchCount); count > 0; --count) {
      OwnedConnection& owned = *run_queue_.front();
      run_queue_.pop_front();
      owned.is_in_run_queue = false;
      PAGEPOOL_TRY(run_connection(owned, now));
      participant_.report_progress();
    }
    return {};
  }

  Status run_connection(OwnedConnection& owned, TimePoint now) {
    ClientConnection& connection = owned.connection;
    connection.run_batch();
    if (connection.is_closed()) {
      PAGEPOOL_FAILPOINT("worker.before_close_report");
      return remove_connection(owned, WorkerMessageType::kConnectionClosed);
    }
    if (connection.is_runnable()) schedule_connection(owned);
    if (connection.is_waiting() && !std::exchange(owned.is_in_wait_list, true)) {
      wait_list_.push_back(&owned);
    }
    if (connection.get_status() == CommandStatus::kPolling) {
      poll_time_ = std::min(poll_time_, now + kConditionPollInterval);
    }
    if (connection.needs_maintenance()) {
      maintenance_time_ = std::min(maintenance_time_, now + kMaintenanceInterval);
    }
    // A Unix socket that is watched for EPOLLOUT reports each read by its peer.
    const bool is_blocked = connection.get_stream().is_output_blocked();
    if (std::exchange(owned.is_watching_output, is_blocked) == is_blocked) return {};
    return watch_socket(EPOLL_CTL_MOD, owned);
  }

  void schedule_connection(OwnedConnection& owned) {
    if (!std::exchange(owned.is_in_run_queue, true)) run_queue_.push_back(&owned);
  }

  void resume_waiting_connections(bool is_poll_due) {
    std::erase_if(wait_list_, [&](OwnedConnection* owned) {
      if (!owned->connection.can_resume(is_poll_due)) return false;
      if (owned->connection.is_waiting()) schedule_connection(*owned);
      owned->is_in_wait_list = false;
      return true;
    });
  }

  void run_maintenance() {
    maintenance_time_ = TimePoint::max();
    for (auto& [channel_index, owned] : connections_) {
      if (!owned.connection.needs_maintenance()) continue;
      owned.connection.run_maintenance();
      schedule_connection(owned);
      participant_.report_progress();
    }
  }

  Status submit_reads() {
    reader_.submit_reads();
    if (is_watching_reads_ || reader_.get_io_descriptor() < 0) return {};
    is_watching_reads_ = true;
    return update_watch(EPOLL_CTL_ADD, reader_.get_io_descriptor(), EPOLLIN, kReadCompletions);
  }

  // Returns the timeout for epoll_wait(2), which is -1 for an idle worker.
  [[nodiscard]] int get_sleep_limit_ms() const {
    if (!run_queue_.empty()) return 0;
    Duration limit = reader_.get_sleep_limit();
    if (!unsent_messages_.empty()) limit = std::min(limit, kConditionPollInterval);
    if (const TimePoint time = std::min(poll_time_, maintenance_time_); time != TimePoint::max()) {
      limit = std::min(limit, time - get_time());
    }
    if (limit >= std::chrono::hours(1)) return -1;
    return std::max<int>(std::chrono::ceil<std::chrono::milliseconds>(limit).count(), 0);
  }

  Status wait_for_events(WaitTicket& ticket) {
    int timeout_ms = get_sleep_limit_ms();
    participant_.get_slot().has_timer.store_release(timeout_ms > 0);
    if (timeout_ms != 0 && !ticket.arm_descriptor()) timeout_ms = 0;
    std::array<epoll_event, kMaxEventCount> events;
    // Unlike the C library's wrapper, this is not a cancellation point.
    const long event_count = ::syscall(SYS_epoll_pwait, epoll_.get(), events.data(), events.size(),
                                       timeout_ms, nullptr, 0);
    if (event_count < 0 && errno != EINTR) return make_system_error(errno, "epoll_wait failed");
    ticket.disarm_descriptor();

    bool has_messages = false;
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0L))) {
      const std::uint64_t source = event.data.u64;
      if (source == kWakePipe) {
        drain_wake_descriptor(resources_.wake_pipe);
      } else if (source == kControlSocket) {
        has_messages = true;
      } else if (source != kReadCompletions) {
        handle_socket_events(*reinterpret_cast<OwnedConnection*>(source), event.events);
      }
    }
    // Last, because a message can remove a connection to which an event refers.
    return has_messages ? receive_messages() : Status();
  }

  void handle_socket_events(OwnedConnection& owned, std::uint32_t events) {
    ConnectionStream& stream = owned.connection.get_stream();
    if ((events & (EPOLLIN | kHangupEvents)) != 0)
      stream.set_readable((events & kHangupEvents) != 0);
    if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) stream.set_writable();
    if ((events & (EPOLLHUP | EPOLLERR)) != 0) owned.connection.handle_disconnection();
    schedule_connection(owned);
  }

  Status receive_messages() {
    for (int count = 0; count < kMaxEventCount && !is_exiting_; ++count) {
      WorkerMessage message{};
      Result<ReceivedMessage> received = receive_descriptors(
          resources_.control_socket, std::as_writable_bytes(std::span(&message, 1)));
      if (!received) {
        return received.error().system_errno == EAGAIN ? Status() : Failure(received.error());
      }
      participant_.report_progress();
      if (received->size_bytes == 0 || message.type == WorkerMessageType::kExit) {
        is_exiting_ = true;
      } else if (message.type == WorkerMessageType::kAssignConnection) {
        PAGEPOOL_TRY(add_connection(message.channel_index, std::move(received->descriptors.at(0))));
      } else if (const auto entry = connections_.find(message.channel_index);
                 entry != connections_.end()) {
        PAGEPOOL_TRY(remove_connection(entry->second, WorkerMessageType::kConnectionReleased));
      }
    }
    return {};
  }

  Status add_connection(ChannelIndex channel_index, FileDescriptor socket) {
    const auto [entry, is_new] =
        connections_.try_emplace(channel_index, environment_, participant_.get_slot_index(),
                                 channel_index, std::move(socket));
    PAGEPOOL_CHECK(is_new, "channel_index={} was assigned twice", channel_index);
    schedule_connection(entry->second);
    return watch_socket(EPOLL_CTL_ADD, entry->second);
  }

  Status remove_connection(OwnedConnection& owned, WorkerMessageType report_type) {
    // Closing the descriptor would leave it registered, because the supervisor has a duplicate.
    PAGEPOOL_TRY(watch_socket(EPOLL_CTL_DEL, owned));
    if (owned.is_in_run_queue) std::erase(run_queue_, &owned);
    if (owned.is_in_wait_list) std::erase(wait_list_, &owned);
    const ChannelIndex channel_index = owned.channel_index;
    connections_.erase(channel_index);
    send_message({report_type, channel_index});
    return {};
  }

  void send_message(WorkerMessage message) {
    unsent_messages_.push_back(message);
    flush_messages();
  }

  // After an error other than EAGAIN the socket has ended, which receive_messages() reports.
  void flush_messages() {
    while (!unsent_messages_.empty() &&
           send_descriptors(resources_.control_socket,
                            std::as_bytes(std::span(&unsent_messages_.front(), 1)), {})) {
      unsent_messages_.pop_front();
    }
  }

  Status watch_socket(int operation, const OwnedConnection& owned) {
    return update_watch(operation, owned.socket.get(),
                        owned.is_watching_output ? kSocketEvents | EPOLLOUT : kSocketEvents,
                        reinterpret_cast<std::uintptr_t>(&owned));
  }

  Status update_watch(int operation, int descriptor, std::uint32_t events, std::uint64_t source) {
    epoll_event event{.events = events, .data = {.u64 = source}};
    if (::epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0) return {};
    return make_system_error(errno, "epoll_ctl(operation={}, descriptor={}) failed", operation,
                             descriptor);
  }

  const WorkerResources& resources_;
  Participant& participant_;
  PageReader reader_;
  PageWriter writer_;
  CommandEnvironment environment_;
  FileDescriptor epoll_;
  std::unordered_map<ChannelIndex, OwnedConnection> connections_;
  std::deque<OwnedConnection*> run_queue_;
  std::vector<OwnedConnection*> wait_list_;
  std::deque<WorkerMessage> unsent_messages_;
  TimePoint poll_time_ = TimePoint::max();
  TimePoint maintenance_time_ = TimePoint::max();
  bool is_watching_reads_ = false;
  bool is_exiting_ = false;
};

}  // namespace

Status run_worker(const WorkerResources& resources) {
  install_fault_handlers();
  Worker worker(resources);
  const Status status = worker.run_event_loop();
  // Before the worker's destruction, which waits for its reads in flight.
  resources.participant.leave();
  return status;
}

}  // namespace pagepool
