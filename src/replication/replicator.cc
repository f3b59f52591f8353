#include "replication/replicator.h"

#include <list>

#include "base/log.h"
#include "registry/channels.h"
#include "replication/control_connections.h"
#include "replication/disk_stall_detector.h"
#include "replication/primary_stream.h"
#include "replication/standby_session.h"

namespace pagepool {
namespace {

// An accepted connection waits this long for its PeerHello, and for the orders to reach its term.
constexpr Duration kHelloTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxHelloBytes = 4 * kKiB;

class Replicator final : public Service, public DataPath {
 public:
  Replicator(Participant& participant, Waker& waker, const DataPaths& paths, const PageFiles& files,
             MemberIdentity identity, std::unique_ptr<PeerNetwork> network,
             const MembershipFactory& create_membership)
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
    membership_ = create_membership(*this, control_);
  }

  Duration run_step() override {
    context_.now = get_time();
    context_.sleep_limit = kMaxServiceSleep;
    network_->poll_events();
    reader_.process_completions();
    log_.run_step(context_.now);
    stall_detector_.run_step(context_.now);
    control_.run_step();
    context_.limit_sleep(membership_->run_step());
    accept_connections();
    if (primary_) primary_->run_step();
    if (standby_) advance_standby();
    reader_.submit_reads();
    return std::min(context_.sleep_limit, reader_.get_sleep_limit());
  }

  void append_io_descriptors(std::vector<int>& descriptors) const override {
    descriptors.push_back(network_->get_descriptor());
    descriptors.push_back(reader_.get_io_descriptor());
    membership_->append_io_descriptors(descriptors);
  }

  void set_orders(const StreamOrders& orders) override {
    if (has_orders_ && orders == orders_) return;
    const bool changes_role = !has_orders_ || orders.role != orders_.role ||
                              orders.term != orders_.term || orders.primary != orders_.primary;
    has_orders_ = true;
    orders_ = orders;
    if (changes_role) change_role();
    if (primary_) primary_->apply_orders();
    context_.limit_sleep(Duration::zero());
  }

  [[nodiscard]] std::optional<LogRank> get_log_rank() const override {
    if (orders_.role == StreamRole::kDetached ? !log_.is_settled() : !log_.has_history())
      return std::nullopt;
    return log_.get_rank();
  }

  [[nodiscard]] Term get_served_term() const override { return log_.find_served_term().term; }

  [[nodiscard]] bool is_synchronized() const override {
    return orders_.role != StreamRole::kDetached &&
           stream_.synchronized_term.load() == orders_.term;
  }

  [[nodiscard]] bool has_failed() const override { return log_.has_failed(); }

  [[nodiscard]] bool is_log_stuck() const override {
    return log_.is_stuck(context_.now) || stall_detector_.is_stalled(context_.now);
  }

  [[nodiscard]] bool has_log_space() const override {
    const LogState& log = shared_.header->log;
    const InstanceConfig& config = shared_.get_config();
    const std::uint64_t round_count = config.get_round_block_count();
    // Checkpoints leave that much in the log on purpose, and free it on demand.
    const std::uint64_t paced_count =
        config.log_block_count * config.checkpoint_start_percent / 100 + round_count;
    const Lsn tail_lsn = log.tail_lsn.load();
    return log.checkpoint_errno.load() == 0 &&
           (log_.get_end_lsn() <= tail_lsn + paced_count ||
            log_.get_end_lsn() + get_term_gap(config) + round_count <
                tail_lsn + config.get_writable_block_count());
  }

  [[nodiscard]] std::string get_copy_obstacle() const override {
    return standby_ ? context_.copy_obstacle : "";
  }

  [[nodiscard]] bool is_log_committed() const override {
    return primary_ && primary_->is_log_committed();
  }

  [[nodiscard]] bool is_skip_pending() const override {
    return is_synchronized() && log_.get_end_lsn() < stream_.skip_lsn.load();
  }

  [[nodiscard]] MemberProgress get_progress(const MemberAddress& member) const override {
    return primary_ ? primary_->get_progress(member) : MemberProgress();
  }

 private:
  struct AcceptedConnection {
    PeerConnection connection;
    TimePoint deadline;
  };

  void change_role() {
    primary_.reset();
    standby_.reset();
    if (!is_synchronized()) stream_.synchronized_term.store(0);
    if (orders_.role != StreamRole::kPrimary || stream_.primary_term.load() != orders_.term) {
      stream_.primary_term.store(0);
      log_.set_source(LogSource::kStream);
    }
    if (orders_.role == StreamRole::kPrimary) primary_.emplace(context_, orders_);
  }

  void accept_connections() {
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

  // Returns false if `connection` must wait.
  Result<bool> route_connection(PeerConnection& connection) {
    PAGEPOOL_ASSIGN(const std::optional<PeerMessage> message,
                    connection.peek_message(kMaxHelloBytes));
    if (!message) return false;
    PAGEPOOL_ASSIGN(const PeerHello hello, decode_hello_message(*message, context_.make_hello(0)));
    if (hello.term != 0 &&
        (hello.term != orders_.term || hello.sender.get_text() != orders_.primary))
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

  void advance_standby() {
    if (const Status status = standby_->run_step(); !status) {
      report_error("the stream from the primary ended", status.error());
      standby_.reset();
    }
  }

  void report_error(std::string_view event, const Error& error) {
    if (std::exchange(last_error_, error.message) != error.message)
      log_warning("{}: {}", event, error.message);
  }

  const SharedState& shared_;
  StreamState& stream_;
  std::unique_ptr<PeerNetwork> network_;
  PageReader reader_;
  MemberLog log_;
  DiskStallDetector stall_detector_{shared_};
  StreamContext context_;
  ControlConnections control_{context_};
  std::list<AcceptedConnection> accepted_;
  StreamOrders orders_;
  bool has_orders_ = false;
  std::optional<PrimaryStream> primary_;
  std::optional<StandbySession> standby_;
  std::string last_error_;
  std::unique_ptr<Service> membership_;
};

}  // namespace

std::unique_ptr<Service> create_replicator(Participant& participant, Waker& waker,
                                           const DataPaths& paths, const PageFiles& files,
                                           MemberIdentity identity,
                                           std::unique_ptr<PeerNetwork> network,
                                           const MembershipFactory& create_membership) {
  return std::make_unique<Replicator>(participant, waker, paths, files, std::move(identity),
                                      std::move(network), create_membership);
}

}  // namespace pagepool
