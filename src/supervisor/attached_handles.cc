#include "supervisor/attached_handles.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>
#include <csignal>

#include "base/failpoint.h"
#include "base/log.h"
#include "platform/text_file.h"
#include "platform/wait.h"
#include "registry/slots.h"

namespace pagepool {
namespace {

// Slots that only server processes get, so that one can be replaced before its slot is free.
constexpr std::uint32_t kSpareSlotCount = 16;

// Fails with kUnavailable at the end of the socket.
Result<AttachRequest> receive_request(const FileDescriptor& socket) {
  AttachRequest request;
  const ssize_t size_bytes = ::recv(socket.get(), &request, sizeof(request), 0);
  if (size_bytes <= 0) return make_error(ErrorCode::kUnavailable, "the socket has ended");
  if (size_bytes != sizeof(request) || request.magic != kAttachMagic) {
    return make_error(ErrorCode::kProtocol, "invalid attach request of {} bytes", size_bytes);
  }
  PAGEPOOL_TRY(check_layout_fingerprints(get_layout_fingerprint(), request.layout_fingerprint));
  return request;
}

// Returns false if the namespace of `pid` cannot be read, as for a process of another user.
bool is_in_other_namespace(int pid, std::string_view kind) {
  struct stat peer {};
  struct stat own {};
  return ::stat(fmt::format("/proc/{}/ns/{}", pid, kind).c_str(), &peer) == 0 &&
         ::stat(fmt::format("/proc/self/ns/{}", kind).c_str(), &own) == 0 &&
         peer.st_ino != own.st_ino;
}

Result<int> get_peer_pid(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) != 0) {
    return make_system_error(errno, "cannot get the credentials of the peer");
  }
  const bool has_other_pids = peer.pid == 0 || is_in_other_namespace(peer.pid, "pid");
  if (has_other_pids || is_in_other_namespace(peer.pid, "ipc")) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the process is not in the server's {} namespace; share the PID and IPC "
                      "namespaces, or connect with a RESP client",
                      has_other_pids ? "PID" : "IPC");
  }
  return peer.pid;
}

void send_reply(const FileDescriptor& socket, const AttachReply& reply,
                std::span<const int> descriptors) {
  const Status status =
      send_descriptors(socket.get(), std::as_bytes(std::span(&reply, 1)), descriptors);
  if (!status && !descriptors.empty()) send_attach_error(socket, status.error());
}

Status send_process_signal(const FileDescriptor& process, int signal_number) {
  if (::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0 ||
      errno == ESRCH)
    return {};
  return make_system_error(errno, "pidfd_send_signal");
}

// The pipe is armed only here, so that neither its close nor the supervisor's death signals anyone.
Status send_pipe_signal(const FileDescriptor& pipe, int signal_number) {
  if (::fcntl(pipe.get(), F_SETSIG, signal_number) != 0 ||
      ::fcntl(pipe.get(), F_SETFL, O_ASYNC | O_NONBLOCK) != 0 || ::write(pipe.get(), "", 1) != 1) {
    return make_system_error(errno, "cannot signal through the kill pipe");
  }
  return {};
}

}  // namespace

Result<FileDescriptor> open_process(int pid) {
  FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!process.is_valid()) return make_system_error(errno, "pidfd_open(pid={})", pid);
  return process;
}

void send_attach_error(const FileDescriptor& socket, const Error& error) {
  send_reply(socket, {error.code, decltype(AttachReply::error_text)(error.message)}, {});
}

void AttachedHandles::attach_handle(FileDescriptor socket) {
  const Status status = register_handle(socket);
  if (status) return;
  const Error& error = status.error();
  if (error.code != ErrorCode::kUnsupportedVersion || !library_file_.is_valid())
    return send_attach_error(socket, error);
  send_reply(socket, {error.code, decltype(AttachReply::error_text)(error.message)},
             std::array{library_file_.get()});
}

// Takes `socket` only if it succeeds.
Status AttachedHandles::register_handle(FileDescriptor& socket) {
  PAGEPOOL_ASSIGN(const AttachRequest request, receive_request(socket));
  // During a restart, calls with a short timeout leave many closed connections in the backlog.
  if (char next_byte = 0; ::recv(socket.get(), &next_byte, 1, MSG_PEEK) == 0) return {};
  PAGEPOOL_ASSIGN(const int pid, get_peer_pid(socket));
  PAGEPOOL_ASSIGN(FileDescriptor process, open_process(pid));
  if (request.needs_lock_table != 0) PAGEPOOL_TRY(create_lock_table());

  const SharedState& shared = instance_.shared;
  const std::optional<ChannelIndex> channel_index = channels_.allocate_channel();
  if (!channel_index) {
    return make_error(ErrorCode::kResourceExhausted, "all {} channels are in use",
                      shared.channels.size());
  }
  const std::size_t server_slot_count =
      instance_.connections.server->requested_worker_count.load() +
      count_running_services(shared.get_config()) + kSpareSlotCount;
  const std::optional<SlotIndex> slot_index =
      handles_.size() + server_slot_count < shared.slots.size()
          ? reserve_slot(shared, Role::kAttached, pid, /*wake_pipe_descriptor=*/-1)
          : std::nullopt;
  if (!slot_index) {
    channels_.release_channel(*channel_index);
    return make_error(ErrorCode::kResourceExhausted, "all {} process slots are in use",
                      shared.slots.size());
  }
  shared.channels[*channel_index].owner_slot_index.store(*slot_index);
  shared.slots[*slot_index].channel_index.store(*channel_index);
  shared.slots[*slot_index].attach_time.store(get_boot_time());
  handles_.emplace(*slot_index, Handle{*channel_index, std::move(socket), std::move(process)});
  check_huge_page_use(pid);
  PAGEPOOL_FAILPOINT("supervisor.before_attach_reply");
  if (const Status status = watch_handle(*slot_index); !status) {
    cancel_reservation(shared.slots[*slot_index]);
    answer_request(*slot_index, Failure(status.error()));
  } else {
    answer_request(*slot_index, request);
  }
  return {};
}

// Only on request, so that an instance without users of locks needs no segment for them.
Status AttachedHandles::create_lock_table() {
  ControlHeader& header = *instance_.shared.header;
  if (header.lock_table.load() != SegmentIdentity()) return {};
  PAGEPOOL_ASSIGN(const FileAttributes directory,
                  get_file_attributes(instance_.files.volume_directory));
  PAGEPOOL_ASSIGN(LockSegment table, LockSegment::create(header.config.instance_id, directory));
  table.get_table().start_epoch.store(header.config.start_epoch);
  header.lock_table.store(lock_table_.emplace(std::move(table)).get_identity());
  return {};
}

// Warns only once, because a database's backends all inherit the setting.
void AttachedHandles::check_huge_page_use(int pid) {
  if (has_warned_of_small_pages_ ||
      instance_.shared.get_config().pool_backing != PageBacking::kTransparentHugePages) {
    return;
  }
  const std::string status = read_text_file(fmt::format("/proc/{}/status", pid)).value_or("");
  if (status.find("THP_enabled:\t0") == std::string::npos) return;
  has_warned_of_small_pages_ = true;
  log_warning(
      "attached process {} has PR_SET_THP_DISABLE set, so it needs up to 2 MiB of page tables per "
      "GiB of pool; clear that flag or use hugetlb",
      pid);
}

Status AttachedHandles::watch_handle(SlotIndex slot_index) {
  Handle& handle = handles_.at(slot_index);
  PAGEPOOL_ASSIGN(handle.socket_watch,
                  loop_.watch_descriptor(handle.socket.get(),
                                         [this, slot_index] { handle_socket_input(slot_index); }));
  const auto handle_exit = [this, slot_index, &handle] {
    record_owner_exit(instance_.shared.slots[slot_index]);
    handle_hangup(slot_index, handle.process_watch);
  };
  PAGEPOOL_ASSIGN(handle.process_watch, loop_.watch_descriptor(handle.process.get(), handle_exit));
  if (!send_process_signal(handle.process, 0)) {
    PAGEPOOL_ASSIGN(FileDescriptor kill_pipe, create_wake_pipe());
    kill_pipes_.emplace(slot_index, std::move(kill_pipe));
  }
  return {};
}

void AttachedHandles::answer_request(SlotIndex slot_index, const Result<AttachRequest>& request) {
  Handle& handle = handles_.at(slot_index);
  if (!request) return send_attach_error(handle.socket, request.error());
  std::vector<int> descriptors = instance_.list_common_descriptors();
  if (const auto kill_pipe = kill_pipes_.find(slot_index); kill_pipe != kill_pipes_.end())
    descriptors.push_back(kill_pipe->second.get());
  if (request->needs_wake_pipe != 0) {
    if (!handle.wake_pipe.is_valid()) {
      Result<FileDescriptor> wake_pipe = create_wake_pipe();
      if (!wake_pipe) return send_attach_error(handle.socket, wake_pipe.error());
      handle.wake_pipe = std::move(*wake_pipe);
      instance_.shared.slots[slot_index].wake_pipe_descriptor.store(handle.wake_pipe.get());
    }
    descriptors = {handle.wake_pipe.get()};
  }
  send_reply(handle.socket,
             {.control_segment_id = instance_.memory.control.get_segment_id(),
              .slot_index = slot_index,
              .channel_index = handle.channel_index},
             descriptors);
}

void AttachedHandles::handle_socket_input(SlotIndex slot_index) {
  Handle& handle = handles_.at(slot_index);
  const Result<AttachRequest> request = receive_request(handle.socket);
  if (!request && request.error().code == ErrorCode::kUnavailable) {
    return handle_hangup(slot_index, handle.socket_watch);
  }
  answer_request(slot_index, request);
}

void AttachedHandles::handle_hangup(SlotIndex slot_index, EventLoop::Watch& watch) {
  watch.cancel();
  ProcessSlot& slot = instance_.shared.slots[slot_index];
  cancel_reservation(slot);
  if (has_stale_liveness_lock(slot)) record_owner_exit(slot);
  on_hangup_(slot_index);
}

bool AttachedHandles::try_release_slot(SlotIndex slot_index) {
  if (!channels_.try_free_channel(handles_.at(slot_index).channel_index)) return false;
  handles_.erase(slot_index);
  kill_pipes_.erase(slot_index);
  return true;
}

Status AttachedHandles::signal_owner(SlotIndex slot_index, int signal_number) const {
  return signal_process(handles_.at(slot_index).process,
                        instance_.shared.slots[slot_index].pid.load(), signal_number);
}

Status AttachedHandles::signal_process(const FileDescriptor& process, int pid,
                                       int signal_number) const {
  Status status = send_process_signal(process, signal_number);
  if (status) return status;
  for (const auto& [slot_index, pipe] : kill_pipes_) {
    if (::fcntl(pipe.get(), F_GETOWN) == pid)
      return signal_number == 0 ? Status() : send_pipe_signal(pipe, signal_number);
  }
  return status;
}

}  // namespace pagepool
