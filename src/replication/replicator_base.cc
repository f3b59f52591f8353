#include "replication/replicator_base.h"

#include "base/log.h"
#include "registry/channels.h"

namespace pagepool {
namespace {

// An accepted connection waits this long for its PeerHello, and for the orders to reach its term.
constexpr Duration kHelloTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxHelloBytes = 4 * kKiB;

}  // namespace

ReplicatorBase::ReplicatorBase(Participant& participant, Waker& waker, const DataPaths& paths,
                               const PageFiles& files, MemberIdentity identity,
                               std::unique_ptr<PeerNetwork> network)
    : shared_(participant.get_shared_state()),
      stream_(shared_.header->stream),
      network_(std::move(network)),
      reader_(participant, files),
      log_(shared_, waker, paths),
      context_{participant,         shared_,   waker,   paths, files,
               std::move(identity), *network_, reader_, log_,  get_time()} {
  stream_.excluded_volume_id.store(0);
  stream_.needs_preallocation.store(false);
  // A predecessor may have died between a request and its wake-up.
  for (ChannelIndex index = 0; index < kReplicatorChannelCount; ++index) {
    shared_.channels[index].owner_slot_index.store(participant.get_slot_index());
    notify_pending_requests(shared_, waker, index);
  }
  waker.wake_service(ServiceId::kWalWriter);
}

Duration ReplicatorBase::run_step() {
  context_.now = get_time();
  context_.sleep_limit = kMaxServiceSleep;
  network_->poll_events();
  reader_.process_completions();
  log_.run_step(context_.now);
  control_.run_step();
  make_decisions();
  accept_connections();
  advance_primary();
  if (standby_) advance_standby();
  reader_.submit_reads();
  return std::min(context_.sleep_limit, reader_.get_sleep_limit());
}

void ReplicatorBase::append_io_descriptors(std::vector<int>& descriptors) const {
  descriptors.push_back(network_->get_descriptor());
  descriptors.push_back(reader_.get_io_descriptor());
}

void ReplicatorBase::follow_primary(const MemberAddress& primary, Term term) {
  standby_.reset();
  followed_primary_ = primary;
  followed_term_ = term;
}

void ReplicatorBase::accept_connections() {
  while (std::unique_ptr<PeerStream> stream = network_->accept_stream())
    accepted_.push_back({PeerConnection(std::move(stream)), context_.now + kHelloTimeout});
  for (auto accepted = accepted_.begin(); accepted != accepted_.end();) {
    const Result<bool> is_routed = route_connection(accepted->connection);
    if (!is_routed && is_routed.error().code == ErrorCode::kProtocol)
      report_error("refused a connection from another member", is_routed.error());
    const bool is_waiting = is_routed && !*is_routed && context_.now < accepted->deadline;
    accepted = is_waiting ? std::next(accepted) : accepted_.erase(accepted);
  }
}

Result<bool> ReplicatorBase::route_connection(PeerConnection& connection) {
  PAGEPOOL_ASSIGN(const std::optional<PeerMessage> message,
                  connection.peek_message(kMaxHelloBytes));
  if (!message) return false;
  PAGEPOOL_ASSIGN(const PeerHello hello, decode_hello_message(*message, context_.make_hello(0)));
  if (hello.term != 0 &&
      (hello.term != followed_term_ || hello.sender.get_text() != followed_primary_))
    return false;
  connection.pop_message();
  if (hello.term == 0) {
    control_.add_incoming(MemberAddress(hello.sender.get_text()), std::move(connection));
  } else {
    context_.copy_obstacle.clear();
    standby_.emplace(context_, hello.term, std::move(connection));
  }
  context_.limit_sleep(Duration::zero());
  return true;
}

void ReplicatorBase::advance_standby() {
  if (const Status status = standby_->run_step(); !status) {
    report_error("the stream from the primary ended", status.error());
    standby_.reset();
  }
}

void ReplicatorBase::report_error(std::string_view event, const Error& error) {
  if (std::exchange(last_error_, error.message) != error.message)
    log_warning("{}: {}", event, error.message);
}

}  // namespace pagepool
