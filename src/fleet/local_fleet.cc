#include "fleet/local_fleet.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <list>

#include "base/log.h"
#include "client/client.h"
#include "fleet/hosts_file.h"
#include "fleet/local_etcd.h"
#include "fleet/signal_waiter.h"
#include "platform/child_process.h"
#include "platform/host_witness.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

constexpr Duration kStartTimeout = std::chrono::minutes(5);
constexpr std::size_t kConcurrentStartCount = 8;  // A group is ready only as a whole.
constexpr std::string_view kHostsFileHeader = "# Written by pagepool fleet up.\n";

struct Instance : ReservedAddress {
  std::string log_path;
  ChildProcess process;
  std::chrono::steady_clock::time_point start_deadline;
  bool is_ready = false;
};

// A member is known by its address, so a file keeps its port. With `port` 0, any port is accepted.
Result<ReservedAddress> reserve_member_address(const std::string& data_directory,
                                               std::uint16_t port) {
  const std::string port_path = data_directory + ".port";
  if (std::error_code error; std::filesystem::exists(data_directory, error)) {
    std::uint16_t stored_port = 0;
    if (std::ifstream(port_path) >> stored_port) {
      if (port == 0 || port == stored_port)
        return ReservedAddress::reserve_loopback_port(stored_port);
      return make_error(ErrorCode::kInvalidArgument,
                        "the member in {} must keep port {}; omit --first-port", data_directory,
                        stored_port);
    }
    if (port == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the member in {0} must keep its port; write the one in {0}.log to {1}, or "
                        "choose another --data-dir",
                        data_directory, port_path);
    }
  }
  PAGEPOOL_ASSIGN(ReservedAddress reserved, ReservedAddress::reserve_loopback_port(port));
  if (!(std::ofstream(port_path) << reserved.address.port << std::endl))
    return make_system_error(errno, "cannot write {}", port_path);
  return reserved;
}

// The instances' witnesses then go with the directory of the fleet.
std::string get_fleet_state_directory(const LocalFleetOptions& options) {
  return options.directory + "/state";
}

// Members and killed instances leave these files.
void remove_mapped_witness_files(const LocalFleetOptions& options) {
  for (const std::string& name :
       list_directory(get_fleet_state_directory(options)).value_or(std::vector<std::string>())) {
    if (name.starts_with(kWitnessFilePrefix))
      std::ignore = remove_file(fmt::format("{}/{}", kMappedWitnessDirectory, name));
  }
}

Status start_instance(const LocalFleetOptions& options, const std::optional<LocalEtcd>& etcd,
                      std::list<Instance>& instances) {
  const std::string data_directory = fmt::format("{}/host-{}", options.directory, instances.size());
  const std::uint16_t port = options.first_port == 0 ? 0 : options.first_port + instances.size();
  PAGEPOOL_ASSIGN(ReservedAddress reserved, etcd ? reserve_member_address(data_directory, port)
                                                 : ReservedAddress::reserve_loopback_port(port));
  const std::string log_path = data_directory + ".log";
  std::vector<std::string> arguments{"serve",
                                     "--init",
                                     "--data-dir=" + data_directory,
                                     "--listen=" + format_socket_address(reserved.address),
                                     fmt::format("--volume=main={}", options.volume_bytes),
                                     fmt::format("--pool-size={}", options.pool_bytes),
                                     fmt::format("--wal-size={}", options.wal_bytes),
                                     fmt::format("--workers={}", options.worker_count)};
  if (etcd) {
    arguments.push_back(fmt::format("--group=group-{}", instances.size() / options.copy_count));
    arguments.push_back("--etcd=" + etcd->url);
  }
  if (std::ranges::none_of(options.serve_arguments, [](const std::string& argument) {
        return argument.starts_with("--state-dir");
      })) {
    arguments.push_back("--state-dir=" + get_fleet_state_directory(options));
  }
  arguments.insert(arguments.end(), options.serve_arguments.begin(), options.serve_arguments.end());
  PAGEPOOL_ASSIGN(ChildProcess process,
                  ChildProcess::spawn({.arguments = arguments, .log_path = log_path}));
  instances.push_back({std::move(reserved), log_path, std::move(process),
                       std::chrono::steady_clock::now() + kStartTimeout});
  return {};
}

Status check_running(Instance& instance) {
  if (!instance.process.poll_exit_code()) return {};
  return make_error(ErrorCode::kUnavailable, "instance {} {}",
                    format_socket_address(instance.address), instance.process.describe_exit());
}

// A member of a group must serve, or be the standby of one that does.
bool is_answering(const SocketAddress& address) {
  Result<Client> client =
      Client::connect({.address = address, .timeout = std::chrono::milliseconds(200)});
  if (!client) return false;
  const Result<Reply> reply = client->send_command({"ROLE"});
  if (!reply) return false;
  // NOAUTH is an answer too.
  return reply->elements.size() <= 3 || reply->elements[3].text == "connected";
}

Result<std::size_t> count_ready_instances(std::list<Instance>& instances,
                                          std::optional<LocalEtcd>& etcd) {
  if (etcd && etcd->process.poll_exit_code()) {
    return make_error(ErrorCode::kUnavailable,
                      "--copies needs etcd (Debian: etcd-server), which {}",
                      etcd->process.describe_exit());
  }
  for (Instance& instance : instances) {
    PAGEPOOL_TRY(check_running(instance));
    if (instance.is_ready) continue;
    instance.is_ready = is_answering(instance.address);
    if (!instance.is_ready && std::chrono::steady_clock::now() > instance.start_deadline) {
      return make_error(ErrorCode::kTimeout, "instance {} did not answer within {}; see {}",
                        format_socket_address(instance.address), format_duration(kStartTimeout),
                        instance.log_path);
    }
  }
  return std::ranges::count_if(instances, &Instance::is_ready);
}

// The file appears atomically, so a script can wait for it.
Status write_hosts_file(const std::string& path, const std::list<Instance>& instances) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, ::getpid());
  std::ofstream file(temporary_path);
  file << kHostsFileHeader;
  for (const Instance& instance : instances)
    file << format_socket_address(instance.address) << '\n';
  file.close();
  if (!file || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "cannot write hosts file {}", path);
  }
  return {};
}

bool is_replaceable_hosts_file(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  const Result<std::string> text = read_text_file(path);
  return text && (text->empty() || text->starts_with(kHostsFileHeader));
}

// Returns a lock on the directory, after it has removed the hosts file of a previous run.
Result<FileDescriptor> prepare_directory(const std::string& directory,
                                         const std::string& hosts_path) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(error.value(), "cannot create directory {}", directory);
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid()) return make_system_error(errno, "cannot open directory {}", directory);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kBusy, "another fleet runs in {}; choose another --data-dir",
                      directory);
  }
  if (!std::filesystem::exists(hosts_path, error)) return lock;
  if (!is_replaceable_hosts_file(hosts_path)) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "cannot replace {}: fleet up did not write it; remove it or choose another --hosts",
        hosts_path);
  }
  ::unlink(hosts_path.c_str());
  return lock;
}

Status supervise_instances(const LocalFleetOptions& options, const std::string& hosts_path,
                           std::optional<LocalEtcd>& etcd, std::list<Instance>& instances) {
  const SignalWaiter signals;
  for (std::size_t ready_count = 0; ready_count < options.instance_count;) {
    // Each start populates a pool and fills a log with zeros, so only a few run at a time.
    while (instances.size() <
           std::min(options.instance_count, ready_count + kConcurrentStartCount)) {
      PAGEPOOL_TRY(start_instance(options, etcd, instances));
      log_info("started instance {} of {} on {} with pid {}", instances.size(),
               options.instance_count, format_socket_address(instances.back().address),
               instances.back().process.get_pid());
    }
    if (signals.wait_for_exit_signal(std::chrono::milliseconds(20))) return {};
    PAGEPOOL_ASSIGN(ready_count, count_ready_instances(instances, etcd));
  }
  PAGEPOOL_TRY(write_hosts_file(hosts_path, instances));
  log_info("all instances are ready; try: pagepool fleet status --hosts {}", hosts_path);
  while (!signals.wait_for_exit_signal()) {
    instances.remove_if([](Instance& instance) {
      const Status running = check_running(instance);
      if (!running) log_warning("{}", running.error().message);
      return !running;
    });
    if (instances.empty()) return make_error(ErrorCode::kUnavailable, "every instance has exited");
  }
  return {};
}

}  // namespace

Status run_local_fleet(const LocalFleetOptions& options) {
  const std::string hosts_path =
      options.hosts_path.empty() ? options.directory + "/hosts.txt" : options.hosts_path;
  PAGEPOOL_ASSIGN(const FileDescriptor lock, prepare_directory(options.directory, hosts_path));
  std::optional<LocalEtcd> etcd;
  if (options.copy_count > 1) {
    PAGEPOOL_ASSIGN(LocalEtcd server, LocalEtcd::start_server(options.directory));
    etcd.emplace(std::move(server));
  }
  std::list<Instance> instances;
  Status result = supervise_instances(options, hosts_path, etcd, instances);
  for (const Instance& instance : instances) instance.process.request_exit();  // Before any wait.
  instances.clear();
  remove_mapped_witness_files(options);
  return result;
}

}  // namespace pagepool
