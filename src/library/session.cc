#include "library/session.h"

#include <sys/socket.h>

#include "library/detached_reads.h"
#include "library/write_outcome.h"
#include "platform/wait.h"
#include "pool/pins.h"
#include "registry/channels.h"

namespace pagepool::library {
namespace {

constexpr Duration kWakePipeRetryInterval = std::chrono::seconds(1);
constexpr Duration kWakePipeReplyTimeout = std::chrono::milliseconds(1);

// Returns the listening process as this PID namespace numbers it, or 0.
int get_peer_pid(int socket) {
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes);
  return peer.pid;
}

}  // namespace

Failure make_read_error(VolumeId volume_id, std::uint64_t page_number, const ReadResult& result) {
  return make_error(result.code, "cannot read volume_id={} page_number={}: {}", volume_id,
                    page_number, describe_read_error(result));
}

Result<std::unique_ptr<Session>> Session::open(const std::string& socket_path,
                                               AttachConnection connection,
                                               std::unique_ptr<RetainedPool> retained) {
  const AttachReply reply = connection.grant.reply;
  auto instance = MappedInstance::map_instance(std::move(connection.grant), std::move(retained));
  if (!instance) return make_attach_failure(socket_path, instance.error());
  // The supervisor cannot check the namespace of another user's process.
  if (get_peer_pid(connection.socket.get()) != (*instance)->shared.get_config().supervisor_pid) {
    return make_attach_failure(socket_path, {ErrorCode::kPermissionDenied,
                                             "the process is not in the server's PID namespace"});
  }
  // A clock that is behind the server's would extend the primary's lease.
  const SharedState& shared = (*instance)->shared;
  const BootTime reply_time = shared.slots[reply.slot_index].attach_time.load();
  if (shared.get_config().is_group_member && get_boot_time() < reply_time) {
    return make_attach_failure(socket_path, {ErrorCode::kPermissionDenied,
                                             "the process is not in the server's time namespace"});
  }
  if (const Status status = (*instance)->mapping.check_access(); !status)
    return make_attach_failure(socket_path, status.error());
  return std::make_unique<Session>(socket_path, std::move(connection.socket), std::move(*instance),
                                   reply, reply_time - connection.request_time);
}

Session::Session(std::string socket_path, FileDescriptor socket,
                 std::shared_ptr<MappedInstance> instance, const AttachReply& reply,
                 Duration max_clock_lag)
    : instance_(std::move(instance)),
      server_liveness_(instance_->shared.header->supervisor_liveness),
      lease_checker_(*instance_->shared.header, max_clock_lag),
      participant_(*instance_, reply.slot_index),
      reader_(participant_, instance_->files),
      writer_(participant_, instance_->waker),
      volume_table_(instance_->shared),
      channel_index_(reply.channel_index),
      channel_(instance_->shared.channels[channel_index_]),
      consumed_write_count_(channel_.submitted_count.load()),
      socket_path_(std::move(socket_path)),
      socket_(std::move(socket)) {}

Session::~Session() {
  if (instance_->process.is_current()) detach_slow_reads(reader_.get_fetcher());
}

bool Session::time_read_hit(PageKey key, std::byte* destination) {
  RequestTimer timer;
  if (read_page(key, destination).code != ErrorCode::kOk) return false;
  timer.add_wait(WaitCause::kCpu);
  recorder_.record_library_request({RequestKind::kRead, key}, timer, kHitSampleInterval);
  return true;
}

ReadResult Session::time_pin_hit(PageKey key, const std::byte*& page) {
  RequestTimer timer;
  Lsn deferred_end_lsn = 0;
  const ReadResult result = pin_page(key, page, deferred_end_lsn);
  if (result.code != ErrorCode::kOk) return result;
  timer.add_wait(WaitCause::kCpu);
  recorder_.record_library_request({RequestKind::kPin, key}, timer, kHitSampleInterval);
  return result;
}

bool Session::has_lost_dependencies() {
  if (dependencies_ == nullptr) return false;
  dependencies_->update_versions(instance_->shared);
  return dependencies_->is_lost;
}

SubmitStatus Session::submit_write(std::span<const PageWrite> pages) {
  WriteDeferral deferral;
  if (dependencies_ != nullptr) deferral = {true, dependencies_->get_oldest_lsn()};
  deferral.is_background = is_background_;
  deferral.lock_epoch = lock_epoch_;
  deferral.consumed_count = consumed_write_count_;
  return writer_.submit_write(channel_index_, consumed_write_count_, pages, /*tag=*/0,
                              /*condition_count=*/0, deferral);
}

Lsn Session::load_early_version() const {
  if (dependencies_ == nullptr || consumed_write_count_ == channel_.submitted_count.load())
    return 0;
  return channel_.get_early_version(consumed_write_count_).load();
}

WriteResult Session::get_write_result() const {
  if (channel_.completed_count.load() > consumed_write_count_)
    return channel_.get_write(consumed_write_count_).result;
  return {.code = ErrorCode::kOk, .lsn = load_early_version()};
}

std::optional<bool> Session::has_later_commit() const {
  for (std::uint64_t position = consumed_write_count_ + 1;
       position < channel_.submitted_count.load(); ++position) {
    if (position >= channel_.completed_count.load()) return std::nullopt;
    if (channel_.get_write(position).result.code == ErrorCode::kOk) return true;
  }
  return false;
}

void Session::consume_write_result() {
  if (const Lsn version = load_early_version(); version != 0) dependencies_->add_version(version);
  ++consumed_write_count_;
}

std::optional<WriteResult> Session::take_write_outcome() {
  return find_write_outcome(instance_->shared, channel_index_, consumed_write_count_++);
}

void Session::revoke_slot() {
  clear_pins(instance_->shared, participant_.get_slot_index());
  participant_.get_slot().state.store(SlotState::kLeft);
  is_revoked_ = true;
}

bool Session::request_wake_pipe() try {
  if (wake_pipe_.is_valid()) return !wake_pipe_.is_lost();
  const TimePoint now = get_time();
  TimePoint deadline = now;
  if (!awaits_wake_pipe_) {
    if (now < wake_pipe_retry_time_) return false;
    wake_pipe_retry_time_ = now + kWakePipeRetryInterval;
    if (!send_attach_request(socket_.get(), {.needs_wake_pipe = 1})) return false;
    awaits_wake_pipe_ = true;
    deadline += kWakePipeReplyTimeout;
  }
  auto grant = receive_attach_reply(socket_.get(), /*needs_wake_pipe=*/true, deadline, CallLimit());
  awaits_wake_pipe_ = !grant && grant.error().code == ErrorCode::kTimeout;
  if (!grant || !grant->descriptors.front().enable_guard()) return false;
  wake_pipe_ = std::move(grant->descriptors.front());
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

void Session::drain_wake_pipe() const {
  if (wake_pipe_.is_valid()) drain_wake_descriptor(wake_pipe_.get());
}

void Session::submit_volume_request(VolumeRequest request) {
  // After a call timeout, the request can wait through another member's term.
  request.lock_epoch = lock_epoch_ != kAnyLockEpoch
                           ? lock_epoch_
                           : instance_->shared.header->stream.load_lock_epoch();
  submit_control_request(instance_->shared, instance_->waker, channel_index_,
                         ServiceId::kCheckpointer, /*tag=*/0, request);
}

}  // namespace pagepool::library
