#include "bench/server_status.h"

#include <unistd.h>

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "platform/text_file.h"

namespace pagepool::bench {

using nlohmann::ordered_json;

Result<PoolStatus> fetch_status(Client& client) try {
  PAGEPOOL_ASSIGN(const Reply reply, client.run_command({"POOL.STATUS"}));
  const ordered_json fields = ordered_json::parse(reply.text);
  const ordered_json& resize = fields.at("resize");
  return PoolStatus{.instance_id = fields.at("instance_id"),
                    .generation = fields.at("generation"),
                    .pool_bytes = fields.at("pool_bytes"),
                    .resize_phase = resize.is_null() ? "" : resize.at("phase"),
                    .resize_activity = resize.is_null() ? "" : resize.at("activity"),
                    .hit_count = fields.at("hit_count"),
                    .miss_count = fields.at("miss_count"),
                    .dirty_bytes = fields.at("dirty_bytes"),
                    .start_epoch = fields.at("start_epoch"),
                    .page_size_bytes = fields.at("page_size_bytes"),
                    .worker_count = fields.at("requested_worker_count"),
                    .usable_bytes = resize.contains("usable_bytes") ? resize.at("usable_bytes")
                                                                    : fields.at("pool_bytes"),
                    .is_remapping = fields.value("is_remapping", false),
                    .unpopulated_bytes = fields.value("unpopulated_bytes", std::uint64_t{0}),
                    .kill_count = fields.at("kill_count")};
} catch (const ordered_json::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid reply to POOL.STATUS: {}", exception.what());
}

Result<PoolStatus> fetch_status(const ClientOptions& server) {
  PAGEPOOL_ASSIGN(Client client, Client::connect(server));
  return fetch_status(client);
}

Result<std::vector<ServerProcess>> fetch_processes(Client& client) try {
  PAGEPOOL_ASSIGN(const Reply reply, client.run_command({"POOL.PROCESSES"}));
  std::vector<ServerProcess> processes;
  for (const ordered_json& row : ordered_json::parse(reply.text)) {
    processes.push_back({row.at("pid"), row.at("role"), row.at("generation")});
  }
  return processes;
} catch (const ordered_json::exception& exception) {
  return make_error(ErrorCode::kProtocol, "invalid reply to POOL.PROCESSES: {}", exception.what());
}

Result<std::uint64_t> read_host_shared_memory() {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file("/proc/meminfo"));
  std::istringstream lines(text);
  std::map<std::string, std::uint64_t> values;
  for (std::string name, unit; lines >> name; std::getline(lines, unit)) lines >> values[name];
  const std::uint64_t huge_page_count = values["HugePages_Total:"] - values["HugePages_Free:"];
  return (values["Shmem:"] + huge_page_count * values["Hugepagesize:"]) * kKiB;
}

Result<Duration> read_host_steal_time() {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file("/proc/stat"));
  std::istringstream fields(text);
  std::string name;
  std::array<double, 8> tick_counts{};  // From user to steal; see proc_stat(5).
  fields >> name;
  for (double& tick_count : tick_counts) fields >> tick_count;
  return from_seconds(tick_counts.back() / ::sysconf(_SC_CLK_TCK));
}

}  // namespace pagepool::bench
