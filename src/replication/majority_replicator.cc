#include "replication/majority_replicator.h"

#include <unistd.h>

#include "base/log.h"
#include "replication/consensus/consensus.h"
#include "replication/membership/etcd_store.h"
#include "replication/membership/member_identity.h"
#include "replication/replicator_base.h"
#include "replication/term_stream.h"

namespace pagepool {
namespace {

constexpr Duration kIdentityRetryDelay = std::chrono::seconds(1);

// Connects Consensus to the clocks, the shared memory, the identity file and the log stream.
class MajorityReplicator final : public ReplicatorBase, public consensus::Replica {
 public:
  MajorityReplicator(Participant& participant, Waker& waker, const DataPaths& paths,
                     const PageFiles& files, GroupOptions options,
                     std::unique_ptr<PeerNetwork> network)
      : ReplicatorBase(participant, waker, paths, files,
                       {options.name, format_socket_address(options.advertised_address)},
                       std::move(network)),
        may_create_group_(options.may_create_group) {
    options.etcd.detects_restarts = false;
    store_ = create_etcd_store(options, context_.make_wake_function());
  }

  consensus::ReplicaState load_state() override {
    // It is true only for a member that follows nobody, and it may load a newer stored state.
    const bool is_settled = !primary_ && !standby_ && has_orders_ && log_.is_settled();
    const StoredMemberState& stored = log_.get_stored_state();
    const LogEnd& confirmed = stored.record.confirmed;
    const bool is_copying = log_.get_history().is_copying != 0;
    // Without its terms, a primary could not tell which batches of the others it lacks.
    const TermStart last_term = log_.get_history().terms.find_term(stored.log_rank.end_lsn);
    const bool has_terms = last_term.term == stored.log_rank.term;
    const auto make_ballot = [](const VoterState& voter) {
      return consensus::Ballot{voter.directory_id, voter.term, voter.voted_id};
    };
    return {
        .group_id = identity_->configuration.group_id,
        .has_own_volumes = identity_->has_own_volumes,
        .ballot = make_ballot(stored.record.voter),
        .requested_ballot = make_ballot(requested_voter_),
        .rank = confirmed.get_rank(),
        .log_rank = is_copying ? MemberRank() : stored.log_rank,
        .record = confirmed.group.record,
        .record_term = confirmed.group.term,
        .record_lsn = confirmed.group.lsn,
        .confirmed_lsn = stored.log_rank.end_lsn,
        .committed_lsn = member_.committed_lsn.load(),
        .published_lsn = log_.get_end_lsn(),
        .has_own_last_term = static_cast<std::uint32_t>(last_term.primary_id) == directory_hash_,
        .is_copying = is_copying,
        .is_complete = !is_copying && has_terms && stored.log_rank == confirmed.get_rank(),
        .is_settled = is_settled,
        .has_failed = log_.has_failed(),
        .is_stuck = log_.is_stuck(context_.now) || stall_detector_.is_stalled(context_.now),
        .has_log_space = log_.has_space(),
        .has_unapplied_commits = context_.now - publication_time_ >= kDiskStallTimeout};
  }

  void store_ballot(const consensus::Ballot& ballot) override {
    request_voter_state({ballot.id, ballot.term, ballot.vote, requested_voter_.is_copying});
  }

  void store_group_id(std::uint64_t group_id) override { requested_group_id_ = group_id; }

  void set_orders(const consensus::ReplicaOrders& orders) override {
    if (has_orders_ && orders == orders_) return;
    const bool changes_role = !has_orders_ || orders.role != orders_.role ||
                              orders.term != orders_.term || orders.primary != orders_.primary;
    has_orders_ = true;
    orders_ = orders;
    if (changes_role) change_role();
    if (primary_) primary_->apply_orders();
    context_.limit_sleep(Duration::zero());
  }

  void learn_commit(Lsn lsn) override {
    if (standby_) standby_->learn_commit(lsn);
  }

  [[nodiscard]] std::string get_copy_obstacle() const override {
    return standby_ ? context_.copy_obstacle : "";
  }
  [[nodiscard]] std::optional<consensus::TermOpening> get_term_opening() const override {
    return primary_ ? primary_->get_opening() : std::nullopt;
  }
  [[nodiscard]] consensus::ReplicaProgress get_progress(
      const MemberAddress& address) const override {
    return primary_ ? primary_->get_replica_progress(address) : consensus::ReplicaProgress();
  }
  void commit_log(Lsn committed_lsn, Lsn acknowledged_lsn) override {
    primary_->commit_log(committed_lsn, acknowledged_lsn);
  }
  [[nodiscard]] bool is_log_acknowledged() const override {
    return primary_ && primary_->is_log_acknowledged();
  }

 private:
  void make_decisions() override {
    advance_identity_task();
    if (!identity_ || !log_.has_history()) return;
    watch_disk();
    if (VoterState voter = requested_voter_;
        std::exchange(voter.is_copying, log_.get_history().is_copying) != voter.is_copying) {
      request_voter_state(voter);
    }
    if (!consensus_) start_consensus();
    context_.limit_sleep(consensus_->run_step(read_inputs()));
    advance_identity_task();
  }

  void advance_primary() override {
    if (!primary_) return;
    primary_->receive_confirmations();
    if (consensus_->advance_commit()) context_.limit_sleep(Duration::zero());
    primary_->send_batches();
  }

  void start_consensus() {
    log_.rebuild_lost_history();
    const InstanceConfig& config = shared_.get_config();
    const BootTime now = get_boot_time();
    const consensus::ConsensusOptions options{
        .may_create_group = may_create_group_,
        .page_size_bytes = config.page_size_bytes,
        .log_size_bytes = config.log_block_count * kBlockSizeBytes,
        .random_seed = (std::uint64_t{config.start_token} << 32) +
                       (static_cast<std::uint64_t>(::getpid()) << 40) +
                       load_record<std::uint64_t>(
                           std::as_bytes(std::span(requested_voter_.directory_id).last(8))) +
                       now.time_since_epoch().count()};
    consensus_.emplace(options, shared_.header->group, *store_, *this, control_, now);
  }

  consensus::ConsensusInputs read_inputs() {
    // A stop begins with kDraining.
    const RestartStage stage = shared_.header->restart.stage.load();
    if (stage < RestartStage::kDraining) is_restart_announced_ = stage == RestartStage::kAnnounced;
    const bool is_ending = stage >= RestartStage::kAnnounced;
    return {.now = get_boot_time(),
            .unix_time = get_unix_time(),
            .is_restarting = is_ending,
            .is_stopping = is_ending && !is_restart_announced_};
  }

  [[nodiscard]] bool has_attached_processes() const override {
    return std::ranges::any_of(shared_.get_used_slots(), [](const ProcessSlot& slot) {
      return slot.state.load() != SlotState::kFree && slot.role.load() == Role::kAttached;
    });
  }

  void record_common_lsn(Lsn lsn) override { stream_.departure_lsn.store(lsn); }

  void watch_disk() {
    const StoredMemberState& stored = log_.get_stored_state();
    const Lsn head_lsn = shared_.header->log.ordered_lsn.load();
    stall_detector_.run_step(
        context_.now, stored.log_rank.end_lsn,
        head_lsn > stored.log_rank.end_lsn || requested_voter_ != stored.record.voter);
    // A primary also waits for the acknowledged LSN.
    const Lsn published_lsn = log_.get_end_lsn();
    const Lsn publishable_lsn =
        (primary_ ? member_.acknowledged_lsn : member_.committed_lsn).load();
    if (std::exchange(published_lsn_, published_lsn) != published_lsn ||
        published_lsn >= publishable_lsn) {
      publication_time_ = context_.now;
    }
  }

  void request_voter_state(const VoterState& voter) {
    requested_voter_ = voter;
    member_.requested_voter.store(voter);
    context_.waker.wake_service(ServiceId::kWalWriter);
  }

  void change_role() {
    primary_.reset();
    follow_primary(orders_.primary, orders_.term);
    if (orders_.role != StreamRole::kPrimary || stream_.primary_term.load() != orders_.term) {
      stream_.primary_term.store(0);
      log_.set_source(LogSource::kStream);
    }
    if (orders_.role == StreamRole::kPrimary) primary_.emplace(context_, orders_);
  }

  // Loads the identity file, and then stores each new group id in it.
  void advance_identity_task() {
    if (const std::optional<Status> status = identity_task_.take_result(); status && *status) {
      identity_ = task_identity_;
      context_.limit_sleep(Duration::zero());
    } else if (status) {
      log_error("{}; this member cannot join its group", status->error().message);
      identity_retry_time_ = context_.now + kIdentityRetryDelay;
    }
    if (identity_task_.is_pending() || context_.now < identity_retry_time_) return;
    const std::string& directory = context_.paths.data_directory;
    if (!identity_) {
      identity_task_.start([this, &directory] { return read_identity(directory); },
                           context_.make_wake_function());
    } else if (requested_group_id_ != 0 &&
               requested_group_id_ != identity_->configuration.group_id) {
      const InstanceConfig& config = shared_.get_config();
      task_identity_.configuration = {.group_id = requested_group_id_,
                                      .number = 1,
                                      .claim_id = 1,
                                      .log_size_bytes = config.log_block_count * kBlockSizeBytes,
                                      .page_size_bytes = config.page_size_bytes};
      identity_task_.start(
          [this, &directory] { return update_identity(directory, task_identity_); },
          context_.make_wake_function());
    }
  }

  Status read_identity(const std::string& directory) {
    PAGEPOOL_ASSIGN(const std::optional<StoredIdentity> identity, load_identity(directory));
    if (!identity)
      return make_error(ErrorCode::kNotFound, "{} is missing", get_identity_path(directory));
    task_identity_ = *identity;
    return {};
  }

  MemberState& member_ = shared_.header->member;
  const std::uint32_t directory_hash_ = static_cast<std::uint32_t>(context_.compute_primary_id());
  bool may_create_group_;
  std::unique_ptr<ConfigurationStore> store_;
  VoterState requested_voter_ = member_.requested_voter.load();
  bool is_restart_announced_ = shared_.header->group.status.load().is_restart_acknowledged;
  Lsn published_lsn_ = 0;
  TimePoint publication_time_ = context_.now;  // When publication last advanced, or had no work.

  std::optional<StoredIdentity> identity_;  // As on the disk.
  StoredIdentity task_identity_;            // The task uses it while it is pending.
  BackgroundTask identity_task_;
  TimePoint identity_retry_time_;
  std::uint64_t requested_group_id_ = 0;

  consensus::ReplicaOrders orders_;
  bool has_orders_ = false;
  std::optional<TermStream> primary_;
  std::optional<consensus::Consensus> consensus_;
};

}  // namespace

std::unique_ptr<Service> create_majority_replicator(Participant& participant, Waker& waker,
                                                    const DataPaths& paths, const PageFiles& files,
                                                    const GroupOptions& options,
                                                    std::unique_ptr<PeerNetwork> network) {
  return std::make_unique<MajorityReplicator>(participant, waker, paths, files, options,
                                              std::move(network));
}

}  // namespace pagepool
