#include "replication/membership/etcd_store.h"

#include <algorithm>
#include <deque>

#include "platform/background_task.h"
#include "platform/clock.h"
#include "replication/membership/etcd_connection.h"

namespace pagepool {
namespace {

constexpr Duration kEtcdTimeout = std::chrono::seconds(1);
constexpr Duration kEtcdHedgeDelay = std::chrono::milliseconds(50);

std::string get_group_key(const GroupOptions& options) {
  return "/pagepool/groups/" + options.name;
}

// A request goes to the server that answered last, and after each kEtcdHedgeDelay or error to one
// more. Repeating a compare-and-swap is harmless, so a lost server delays no failover.
class EtcdStore final : public ConfigurationStore {
 public:
  EtcdStore(const GroupOptions& options, std::function<void()> on_result)
      : on_result_(std::move(on_result)) {
    for (const EtcdEndpoint& endpoint : options.etcd.endpoints) {
      servers_.push_back({{options.etcd, endpoint, get_group_key(options)}});
    }
  }

  void start_request(const std::optional<StoredValue>& replacement) override {
    replacement_ = replacement;
    for (Server& server : servers_) server.has_request = false;
    start_attempt();
  }

  std::optional<Result<StoredValue>> take_result() override {
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      Server& server = servers_[index];
      const std::optional<Status> status = server.task.take_result();
      if (!status || !server.has_request) continue;
      if (*status) {
        preferred_index_ = index;
        return server.value;
      }
      if (std::ranges::all_of(servers_, &Server::has_failed)) return Failure(status->error());
      next_attempt_time_ = {};
    }
    if (get_time() >= next_attempt_time_) start_attempt();
    return std::nullopt;
  }

 private:
  struct Server {
    [[nodiscard]] bool has_failed() const { return has_request && !task.is_pending(); }

    EtcdConnection connection;  // The task uses these two while it is pending.
    StoredValue value;
    BackgroundTask task;
    bool has_request = false;  // Otherwise a pending task belongs to an earlier request.
  };

  void start_attempt() {
    for (std::size_t offset = 0; offset < servers_.size(); ++offset) {
      Server& server = servers_[(preferred_index_ + offset) % servers_.size()];
      if (server.has_request || server.task.is_pending()) continue;
      server.has_request = true;
      next_attempt_time_ = get_time() + kEtcdHedgeDelay;
      return server.task.start(
          [&server, replacement = replacement_]() -> Status {
            PAGEPOOL_ASSIGN(server.value, server.connection.run_request(replacement, kEtcdTimeout));
            return {};
          },
          on_result_);
    }
  }

  std::function<void()> on_result_;
  std::deque<Server> servers_;
  std::size_t preferred_index_ = 0;
  std::optional<StoredValue> replacement_;
  TimePoint next_attempt_time_;
};

}  // namespace

std::unique_ptr<ConfigurationStore> create_etcd_store(const GroupOptions& options,
                                                      std::function<void()> on_result) {
  return std::make_unique<EtcdStore>(options, std::move(on_result));
}

Result<StoredValue> probe_etcd_store(const GroupOptions& options) {
  constexpr Duration kTotalProbeTimeout = std::chrono::seconds(6);
  const std::vector<EtcdEndpoint>& endpoints = options.etcd.endpoints;
  Result<StoredValue> value = make_error(ErrorCode::kInvalidArgument, "--etcd has no URL");
  for (const EtcdEndpoint& endpoint : endpoints) {
    value = EtcdConnection(options.etcd, endpoint, get_group_key(options))
                .run_request(make_write_probe(), kTotalProbeTimeout / std::ssize(endpoints));
    if (value) break;
  }
  return value;
}

}  // namespace pagepool
