#include "supervisor/connection_router.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <cerrno>

#include "platform/socket.h"
#include "platform/wait.h"
#include "server/socket_pair.h"

namespace pagepool {
namespace {

// The numbers below this stay free for the descriptors that the next workers inherit.
constexpr int kFirstLinkDescriptor = 128;
// Added to the slot index of a wake pipe. The tag of a socket is its channel index.
constexpr std::uint64_t kWakePipeTag = std::uint64_t{1} << 32;

Result<FileDescriptor> duplicate_for_link(const FileDescriptor& descriptor) {
  for (const int min_descriptor : {kFirstLinkDescriptor, 0}) {
    FileDescriptor duplicate(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, min_descriptor));
    if (duplicate.is_valid()) return duplicate;
  }
  return make_system_error(errno, "cannot duplicate descriptor {}", descriptor.get());
}

}  // namespace

Result<ConnectionRouter::WorkerDescriptors> ConnectionRouter::add_worker(SlotIndex slot_index) {
  WorkerLink worker;
  PAGEPOOL_ASSIGN(FileDescriptor wake_pipe, create_wake_pipe());
  PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_SEQPACKET));
  PAGEPOOL_ASSIGN(worker.wake_pipe, duplicate_for_link(wake_pipe));
  PAGEPOOL_ASSIGN(worker.control_socket, duplicate_for_link(sockets.local_end));
  PAGEPOOL_ASSIGN(worker.watch,
                  loop_.watch_descriptor(worker.control_socket.get(),
                                         [this, slot_index] { receive_messages(slot_index); }));
  PAGEPOOL_TRY(input_watcher_.add_descriptor(worker.wake_pipe.get(), kWakePipeTag + slot_index));
  WorkerDescriptors descriptors{worker.wake_pipe.get(), std::move(wake_pipe),
                                std::move(sockets.remote_end)};
  workers_.emplace(slot_index, std::move(worker));
  workers_by_load_.emplace(0, slot_index);
  return descriptors;
}

void ConnectionRouter::remove_worker(SlotIndex slot_index) {
  // Its unread messages can be dropped: a successor reports a closed connection again.
  const auto& channel_indexes = workers_.at(slot_index).channel_indexes;
  for (const ChannelIndex index : channel_indexes) {
    // Otherwise a successor that is fenced before it takes the connection would keep it.
    table_.records[index].is_in_system_call.store(false);
    unassigned_indexes_.push_front(index);
    owners_.erase(index);
  }
  workers_by_load_.erase({channel_indexes.size(), slot_index});
  workers_with_unsent_messages_.erase(slot_index);
  input_watcher_.remove_descriptor(workers_.at(slot_index).wake_pipe.get());
  workers_.erase(slot_index);
}

void ConnectionRouter::abandon_worker(SlotIndex slot_index, bool may_be_in_system_call) {
  WorkerLink& worker = workers_.at(slot_index);
  workers_by_load_.erase({worker.channel_indexes.size(), slot_index});
  workers_with_unsent_messages_.erase(slot_index);
  worker.watch.cancel();  // Its unread messages are dropped, as in remove_worker().
  std::erase_if(worker.channel_indexes, [&](ChannelIndex index) {
    ConnectionRecord& record = table_.records[index];
    // Each transfer begins with both sizes 0, and the kernel stores its size last.
    const ConnectionCommit& commit = record.commits[record.commit_count.load() % 2];
    if (may_be_in_system_call && record.is_in_system_call.load() &&
        commit.sent.get_size_bytes() == 0 && commit.received.get_size_bytes() == 0) {
      return false;
    }
    record.is_in_system_call.store(false);
    unassigned_indexes_.push_front(index);
    owners_.erase(index);
    return true;
  });
}

SlotIndex ConnectionRouter::retire_worker() {
  const SlotIndex slot_index = workers_by_load_.extract(workers_by_load_.begin()).value().second;
  queue_message(slot_index, {WorkerMessageType::kExit});
  return slot_index;
}

void ConnectionRouter::wake_worker(SlotIndex slot_index) const {
  signal_wake_descriptor(workers_.at(slot_index).wake_pipe.get());
}

std::optional<ChannelIndex> ConnectionRouter::add_connection(FileDescriptor socket,
                                                             AccessLevel access_level,
                                                             bool is_member_only) {
  const std::optional<ChannelIndex> index = channels_.allocate_channel();
  if (!index) {
    refuse_client(socket, "all channels are in use");
    return std::nullopt;
  }
  if (const Status watched = input_watcher_.add_descriptor(socket.get(), *index); !watched) {
    channels_.release_channel(*index);
    refuse_client(socket, watched.error().message);
    return std::nullopt;
  }
  table_.initialize_connection(
      *index, channels_.get_channel(*index),
      {access_level, decltype(ConnectionOrigin::peer)(describe_peer(socket.get())), get_time()});
  table_.records[*index].is_member_only.store(is_member_only);
  table_.records[*index].idle_lsn.store(log_.published_lsn.load());
  closed_indexes_with_large_buffers_.erase(*index);  // From here on its worker trims them.
  sockets_.emplace(*index, std::move(socket));
  unassigned_indexes_.push_back(*index);
  table_.server->accepted_connection_count.add_as_owner(1);
  table_.server->connection_count.store(sockets_.size());
  return index;
}

void ConnectionRouter::refuse_client(const FileDescriptor& socket, std::string_view limit) {
  count_refused_client();
  const std::string reply = fmt::format("-ERR max number of clients reached: {}\r\n", limit);
  ::send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
}

void ConnectionRouter::close_connection(ChannelIndex channel_index) {
  const std::array socket{sockets_.at(channel_index).get()};
  const ConnectionRecord& record = table_.records[channel_index];
  if (record.is_member_only.load() && !record.is_peer.load()) count_refused_client();
  if (!record.is_peer.load() ||
      !send_descriptors(peer_socket_, std::as_bytes(std::span(socket)), socket)) {
    // A child that was stopped directly after fork() still has a duplicate.
    ::shutdown(socket[0], SHUT_WR);
  }
  input_watcher_.remove_descriptor(sockets_.at(channel_index).get());
  sockets_.erase(channel_index);
  table_.server->connection_count.store(sockets_.size());
  if (table_.records[channel_index].has_large_buffers()) {
    closed_indexes_with_large_buffers_.insert(channel_index);
  }
  channels_.release_channel(channel_index);
}

// The connection's worker then receives a hang-up event, and reports kConnectionClosed.
void ConnectionRouter::disconnect_client(ChannelIndex channel_index,
                                         std::uint64_t accept_sequence) {
  const auto socket = sockets_.find(channel_index);
  if (socket != sockets_.end() &&
      table_.records[channel_index].accept_sequence.load() == accept_sequence) {
    ::shutdown(socket->second.get(), SHUT_RDWR);
  }
}

bool ConnectionRouter::release_closed_buffers() {
  std::set<ChannelIndex>& indexes = closed_indexes_with_large_buffers_;
  if (!indexes.empty()) table_.release_buffers(indexes.extract(indexes.begin()).value());
  return !indexes.empty();
}

std::optional<SlotIndex> ConnectionRouter::find_least_loaded_worker() const {
  for (const auto& [connection_count, slot_index] : workers_by_load_) {
    if (callbacks_.is_responsive(slot_index)) return slot_index;
  }
  return std::nullopt;
}

void ConnectionRouter::set_ownership(SlotIndex slot_index, ChannelIndex channel_index,
                                     bool is_owner) {
  WorkerLink& worker = workers_.at(slot_index);
  const bool is_retired = workers_by_load_.erase({worker.channel_indexes.size(), slot_index}) == 0;
  if (is_owner) {
    worker.channel_indexes.insert(channel_index);
    owners_[channel_index] = slot_index;
  } else {
    owners_.erase(channel_index);
    worker.channel_indexes.erase(channel_index);
    if (worker.releasing_index == channel_index) worker.releasing_index.reset();
  }
  if (!is_retired) workers_by_load_.emplace(worker.channel_indexes.size(), slot_index);
}

bool ConnectionRouter::dispatch_connections() {
  for (; !unassigned_indexes_.empty(); unassigned_indexes_.pop_front()) {
    const std::optional<SlotIndex> slot_index = find_least_loaded_worker();
    if (!slot_index) break;
    set_ownership(*slot_index, unassigned_indexes_.front(), /*is_owner=*/true);
    queue_message(*slot_index, {WorkerMessageType::kAssignConnection, unassigned_indexes_.front()});
  }
  std::erase_if(workers_with_unsent_messages_,
                [this](SlotIndex index) { return flush_messages(index); });
  return unassigned_indexes_.empty() && workers_with_unsent_messages_.empty();
}

void ConnectionRouter::balance_connections() {
  const std::optional<SlotIndex> target_index = find_least_loaded_worker();
  if (!target_index) return;
  const auto [max_count, source_index] = *workers_by_load_.rbegin();
  WorkerLink& source = workers_.at(source_index);
  if (source.releasing_index ||
      max_count <= workers_.at(*target_index).channel_indexes.size() + 1) {
    return;
  }
  source.releasing_index = *source.channel_indexes.begin();
  queue_message(source_index, {WorkerMessageType::kReleaseConnection, *source.releasing_index});
}

void ConnectionRouter::queue_message(SlotIndex slot_index, WorkerMessage message) {
  workers_.at(slot_index).unsent_messages.push_back(message);
  workers_with_unsent_messages_.insert(slot_index);
}

bool ConnectionRouter::flush_messages(SlotIndex slot_index) {
  WorkerLink& worker = workers_.at(slot_index);
  std::vector<WorkerMessage>& messages = worker.unsent_messages;
  // A send fails while the socket is full, too many descriptors are in flight, or the worker exits.
  const auto first_unsent =
      std::find_if(messages.begin(), messages.end(), [&](WorkerMessage message) {
        std::vector<int> descriptors;
        if (message.type == WorkerMessageType::kAssignConnection) {
          descriptors.push_back(sockets_.at(message.channel_index).get());
        }
        return !send_descriptors(worker.control_socket.get(), std::as_bytes(std::span(&message, 1)),
                                 descriptors);
      });
  // The signal lets find_unread_input() see that the worker has not run since.
  if (first_unsent != messages.begin()) wake_worker(slot_index);
  messages.erase(messages.begin(), first_unsent);
  return messages.empty();
}

void ConnectionRouter::receive_messages(SlotIndex slot_index) {
  WorkerLink& worker = workers_.at(slot_index);
  WorkerMessage message{};
  ssize_t size_bytes = 0;
  while ((size_bytes = ::recv(worker.control_socket.get(), &message, sizeof(message), 0)) > 0) {
    // This message only ends the supervisor's sleep.
    if (message.type == WorkerMessageType::kWorkerCountChanged) continue;
    if (message.type == WorkerMessageType::kDisconnectClient) {
      disconnect_client(message.channel_index, message.accept_sequence);
      continue;
    }
    set_ownership(slot_index, message.channel_index, /*is_owner=*/false);
    if (message.type == WorkerMessageType::kConnectionClosed) {
      close_connection(message.channel_index);
    } else {
      unassigned_indexes_.push_front(message.channel_index);
      dispatch_connections();
      balance_connections();
      return;  // Otherwise a long series of moves would delay all other events.
    }
  }
  if (size_bytes < 0 && errno == EAGAIN) return;
  worker.watch.cancel();
  callbacks_.on_hangup(slot_index);
}

std::vector<SlotIndex> ConnectionRouter::find_unread_input() {
  std::vector<SlotIndex> found_indexes;
  for (const std::uint64_t tag : input_watcher_.list_readable_tags()) {
    if (tag >= kWakePipeTag) {
      found_indexes.push_back(tag - kWakePipeTag);
    } else if (const auto owner = owners_.find(tag); owner != owners_.end()) {
      found_indexes.push_back(owner->second);
    }
  }
  return found_indexes;
}

}  // namespace pagepool
