#include "replication/membership/membership_service.h"

#include <unistd.h>

#include "base/log.h"
#include "platform/background_task.h"
#include "replication/member_directory.h"
#include "replication/membership/etcd_store.h"
#include "replication/membership/membership.h"

namespace pagepool {
namespace {

class MembershipService final : public Service {
 public:
  MembershipService(const SharedState& shared, const std::function<void()>& wake_replicator,
                    std::string data_directory, const GroupOptions& options, DataPath& data_path,
                    ControlLink& link)
      : shared_(shared),
        data_directory_(std::move(data_directory)),
        data_path_(data_path),
        link_(link),
        wake_replicator_(wake_replicator),
        store_(create_etcd_store(options, wake_replicator_)),
        options_{.may_create_group = options.may_create_group,
                 .page_size_bytes = shared.get_config().page_size_bytes,
                 .log_size_bytes = shared.get_config().log_block_count * kBlockSizeBytes,
                 .random_seed = (std::uint64_t{shared.get_config().start_token} << 32) +
                                (static_cast<std::uint64_t>(::getpid()) << 40) +
                                get_boot_time().time_since_epoch().count(),
                 .on_unstored_addition = [this](std::uint64_t number) {
                   if (const Status status = record_unstored_addition(witness_, number); !status)
                     log_warning("{}", status.error().message);
                 }} {}

  Duration run_step() override {
    const TimePoint now = get_time();
    if (const std::optional<Status> status = file_task_.take_result()) finish_file_task(*status);
    const Duration sleep_limit =
        membership_ ? membership_->run_step(read_inputs(now)) : kMaxServiceSleep;
    if (!file_task_.is_pending() && now >= retry_time_) start_file_task();
    return sleep_limit;
  }

 private:
  MembershipInputs read_inputs(TimePoint now) {
    // A stop begins with kDraining.
    const RestartStage stage = shared_.header->restart.stage.load();
    if (stage < RestartStage::kDraining) is_restart_announced_ = stage == RestartStage::kAnnounced;
    const bool is_ending = stage >= RestartStage::kAnnounced;
    return {.now = get_boot_time(),
            .monotonic_time = now,
            .unix_time = get_unix_time(),
            .is_restarting = is_ending,
            .is_stopping = is_ending && !is_restart_announced_};
  }

  void start_file_task() {
    if (!membership_) return file_task_.start([this] { return read_identity(); }, wake_replicator_);
    if (const std::optional<StoredIdentity> identity = membership_->get_unsaved_identity()) {
      identity_ = *identity;
      file_task_.start([this] { return write_identity(); }, wake_replicator_);
    }
  }

  Status write_identity() {
    PAGEPOOL_TRY(update_identity(data_directory_, identity_));
    return update_configuration_witness(witness_, identity_.configuration.number);
  }

  Status read_identity() {
    PAGEPOOL_ASSIGN(const std::optional<StoredIdentity> identity, load_identity(data_directory_));
    if (!identity) {
      return make_error(ErrorCode::kNotFound, "{} is missing", get_identity_path(data_directory_));
    }
    identity_ = *identity;
    PAGEPOOL_ASSIGN(witness_, open_configuration_witness(data_directory_, shared_));
    return {};
  }

  void finish_file_task(const Status& status) {
    if (!status) {
      log_error("{}; this member cannot follow changes of its group", status.error().message);
      retry_time_ = get_time() + kGracePeriod;
    } else if (membership_) {
      membership_->confirm_identity(identity_);
    } else {
      membership_.emplace(options_, identity_, shared_.header->group, *store_, data_path_, link_,
                          get_boot_time());
    }
  }

  const SharedState& shared_;
  std::string data_directory_;
  DataPath& data_path_;
  ControlLink& link_;
  std::function<void()> wake_replicator_;
  std::unique_ptr<ConfigurationStore> store_;
  MembershipOptions options_;
  BackgroundTask file_task_;
  StoredIdentity identity_;  // The task uses it while it is pending.
  File witness_;             // Of the configuration. It is set before `membership_`.
  TimePoint retry_time_;
  bool is_restart_announced_ = shared_.header->group.status.load().is_restart_acknowledged;
  std::optional<Membership> membership_;
};

}  // namespace

std::unique_ptr<Service> create_membership_service(const SharedState& shared,
                                                   const std::function<void()>& wake_replicator,
                                                   const std::string& data_directory,
                                                   const GroupOptions& options, DataPath& data_path,
                                                   ControlLink& link) {
  return std::make_unique<MembershipService>(shared, wake_replicator, data_directory, options,
                                             data_path, link);
}

}  // namespace pagepool
