#include "bench/bench.h"

#include <nlohmann/json.hpp>
#include <random>

#include "base/log.h"
#include "bench/cpu_partition.h"
#include "bench/interrupt.h"
#include "bench/report.h"
#include "bench/run_phases.h"
#include "client/control.h"
#include "storage/manifest.h"
#include "supervisor/resource_limits.h"

namespace pagepool::bench {
namespace {

using nlohmann::ordered_json;

struct ServerProperties {
  ServerKind kind;
  std::uint64_t page_size_bytes;
};

Result<ServerProperties> identify_server(const BenchOptions& options, const ClientOptions& server) {
  PAGEPOOL_ASSIGN(Client client, Client::connect(server));
  if (options.transport == Transport::kMemcached) {
    return ServerProperties{ServerKind::kMemcached, options.page_size_bytes};
  }
  const Result<PoolStatus> status = fetch_status(client);
  if (!status && status.error().code == ErrorCode::kInvalidArgument) {  // Unknown command.
    return ServerProperties{ServerKind::kOtherResp, options.page_size_bytes};
  }
  PAGEPOOL_TRY(status);
  if (!is_valid_page_size(status->page_size_bytes)) {
    return make_error(ErrorCode::kProtocol, "unsupported page_size_bytes={}",
                      status->page_size_bytes);
  }
  return ServerProperties{ServerKind::kPagepool, status->page_size_bytes};
}

Result<PageChecker> load_instance_record(const LocalInstance& instance, std::uint32_t page_count,
                                         ContentKind content_kind) {
  PAGEPOOL_ASSIGN(PageChecker checker, PageChecker::load_record(instance.get_record_path()));
  if (checker.get_content_kind() != content_kind) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the volume in --instance-dir has {0} pages and this run needs {1} pages; "
                      "nothing was written; use --page-contents {0} or another directory",
                      get_content_kind_name(checker.get_content_kind()),
                      get_content_kind_name(content_kind));
  }
  if (checker.get_data_set().page_count == page_count) return checker;
  return make_error(ErrorCode::kInvalidArgument,
                    "the volume in --instance-dir has {} pages and this run needs {}; use the same "
                    "--data-size or another directory",
                    checker.get_data_set().page_count, page_count);
}

Result<PageChecker> create_checker(const BenchOptions& options, std::uint32_t page_size_bytes,
                                   const Trace& trace, const LocalInstance& instance) {
  if (!options.verified_record_path.empty()) {
    return PageChecker::load_record(options.verified_record_path);
  }
  const std::uint32_t page_count =
      trace.page_count > 0 ? trace.page_count : options.scale.data_bytes / page_size_bytes;
  if (instance.is_reused()) return load_instance_record(instance, page_count, options.content_kind);
  // Independent of --seed, so that the pages of an earlier run are never valid in this one.
  std::random_device device;
  const std::uint64_t content_seed = std::uniform_int_distribution<std::uint64_t>()(device);
  const std::string name = options.volume_name.empty()
                               ? fmt::format("bench-{:010x}", content_seed >> 24)
                               : options.volume_name;
  return PageChecker::create({FixedString<255>(name), content_seed, page_size_bytes, page_count},
                             options.content_kind);
}

// Returns true if it created the volume.
Result<bool> prepare_volume(const LoadContext& context) {
  const BenchOptions& options = context.options;
  if (!options.verified_record_path.empty()) return false;
  const DataSet& data_set = context.checker.get_data_set();
  const std::string name(data_set.volume_name.get_text());
  const Failure overwrite_error =
      make_error(ErrorCode::kAlreadyExists,
                 "the run would overwrite the pages of volume '{}'; nothing was written; omit "
                 "--volume to use a new volume, or pass --overwrite",
                 name);
  if (context.server_kind != ServerKind::kPagepool) {
    if (!options.volume_name.empty() && !options.allows_overwrite) return overwrite_error;
    return false;
  }
  const std::uint64_t size_bytes = std::uint64_t{data_set.page_count} * data_set.page_size_bytes;
  PAGEPOOL_ASSIGN(const ordered_json volumes,
                  run_control_command(context.get_page_server(), {"VOLUME.LIST"}));
  for (const ordered_json& volume : volumes) {
    if (volume.at("name") != name) continue;
    if (!options.allows_overwrite) return overwrite_error;
    if (volume.at("size_bytes") >= size_bytes) return false;
    return make_error(ErrorCode::kOutOfRange, "volume '{}' has {}, less than --data-size {}", name,
                      format_size(volume.at("size_bytes")), format_size(size_bytes));
  }
  PAGEPOOL_TRY(run_long_command(context.get_page_server(),
                                {"VOLUME.CREATE", name, std::to_string(size_bytes)},
                                std::chrono::seconds(1)));
  return true;
}

void delete_volume(const LoadContext& context) {
  const std::string name(context.checker.get_data_set().volume_name.get_text());
  const auto reply = run_control_command(context.get_page_server(), {"VOLUME.DELETE", name});
  if (!reply) log_warning("cannot delete volume {}: {}", name, reply.error().message);
}

Result<ordered_json> run_on_server(const LoadContext& context, LocalInstance& instance,
                                   const Trace& trace) {
  PAGEPOOL_TRY(check_fault_roles(context));
  const std::string record_path = context.options.instance_directory.empty()
                                      ? context.options.saved_record_path
                                      : instance.get_record_path();
  // The first write makes the old record invalid.
  if (instance.is_reused()) PAGEPOOL_TRY(remove_file(record_path));
  std::optional<File> record_file;
  if (!record_path.empty()) {
    PAGEPOOL_ASSIGN(record_file, File::open_path(record_path, O_WRONLY | O_CREAT | O_EXCL));
  }
  const Result<bool> is_new_volume =
      instance.is_reused() ? Result<bool>(false) : prepare_volume(context);
  if (!is_new_volume && record_file) PAGEPOOL_TRY(remove_file(record_path));
  PAGEPOOL_TRY(is_new_volume);

  RunResult result;
  Status status = run_phases(context, instance, trace, result);
  if (record_file) {
    if (Status saved = context.checker.save_record(*record_file); !saved) status = saved;
  }
  if (!status) result.error = status.error().message;
  ordered_json report = build_report(context, result);
  if (context.server_kind == ServerKind::kPagepool) {
    report["server_status"] =
        run_control_command(context.server, {"POOL.STATUS"}).value_or(nullptr);
    report["server_slow_log"] =
        run_control_command(context.server, {"POOL.SLOWLOG"}).value_or(nullptr);
  }
  if (context.options.has_own_instance()) {
    report["server_log_tail"] = instance.read_log_tail();
  } else if (*is_new_volume && !record_file) {
    delete_volume(context);
  }
  return report;
}

}  // namespace

Result<ordered_json> run_bench(const BenchOptions& options) {
  Trace trace;
  if (!options.trace_path.empty()) {
    PAGEPOOL_ASSIGN(trace, load_trace(options.trace_path));
  }
  install_interrupt_handler();
  PAGEPOOL_ASSIGN(const std::vector<int> reserved_cpus,
                  reserve_cpus(options.reserves_cpus ? options.scale.thread_count : 0));
  LocalInstance instance;
  ClientOptions server = options.server;
  server.timeout = options.request_timeout;
  if (options.has_own_instance()) {
    log_info("starting a server in {}", options.parent_directory);
    PAGEPOOL_TRY(instance.create_server(options));
    server.address = instance.get_address();
  }
  log_info("server {}, seed {}", format_socket_address(server.address), options.seed);
  PAGEPOOL_TRY(raise_resource_limits(/*worker_count=*/0));
  PAGEPOOL_ASSIGN(const ServerProperties properties, identify_server(options, server));
  PAGEPOOL_ASSIGN(PageChecker checker,
                  create_checker(options, properties.page_size_bytes, trace, instance));
  PAGEPOOL_ASSIGN(const SharedArray<RunState> state, SharedArray<RunState>::create(1));
  state[0].set_latency_limit(options.max_latency);
  std::optional<PrimaryMonitor> primary;
  if (!options.other_members.empty())
    PAGEPOOL_TRY(primary.emplace(options, state[0]).wait_for_primary());
  return run_on_server({options, server, properties.kind, checker, state[0], reserved_cpus,
                        primary ? &*primary : nullptr},
                       instance, trace);
}

}  // namespace pagepool::bench
