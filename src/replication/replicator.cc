#include "replication/replicator.h"

#include "replication/primary_stream.h"
#include "replication/replicator_base.h"

namespace pagepool {
namespace {

class Replicator final : public ReplicatorBase, public DataPath {
 public:
  Replicator(Participant& participant, Waker& waker, const DataPaths& paths, const PageFiles& files,
             MemberIdentity identity, std::unique_ptr<PeerNetwork> network,
             const MembershipFactory& create_membership)
      : ReplicatorBase(participant, waker, paths, files, std::move(identity), std::move(network)),
        membership_(create_membership(*this, control_)) {}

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

  [[nodiscard]] bool has_log_space() const override { return log_.has_space(); }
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
  void make_decisions() override {
    const LogState& log = shared_.header->log;
    stall_detector_.run_step(context_.now, log.durable_lsn.load(),
                             log.recorded_batch_count.load() > log.durable_batch_count.load());
    context_.limit_sleep(membership_->run_step());
  }

  void advance_primary() override {
    if (primary_) primary_->run_step();
  }

  void change_role() {
    primary_.reset();
    follow_primary(orders_.primary, orders_.term);
    if (!is_synchronized()) stream_.synchronized_term.store(0);
    if (orders_.role != StreamRole::kPrimary || stream_.primary_term.load() != orders_.term) {
      stream_.primary_term.store(0);
      log_.set_source(LogSource::kStream);
    }
    if (orders_.role == StreamRole::kPrimary) primary_.emplace(context_, orders_);
  }

  StreamOrders orders_;
  bool has_orders_ = false;
  std::optional<PrimaryStream> primary_;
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
