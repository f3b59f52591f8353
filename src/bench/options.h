#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "bench/page_contents.h"
#include "client/client.h"

namespace pagepool::bench {

enum class AccessPattern : std::uint8_t {
  kZipf,
  kUniform,
  kUniformWrites,  // Reads follow the Zipf distribution.
  kMovingHotSet,
  kWriteBursts,
};
inline constexpr auto kPatternNames = std::to_array<std::string_view>(
    {"zipf", "uniform", "uniform-writes", "moving-hot-set", "write-bursts"});

enum class Transport : std::uint8_t { kResp, kRespUnix, kMemcached, kLibrary, kLibraryPin };
inline constexpr auto kTransportNames =
    std::to_array<std::string_view>({"resp", "resp-unix", "memcached", "library", "library-pin"});

enum class Operation : std::uint8_t { kRead, kWrite, kScan };
inline constexpr auto kOperationNames = std::to_array<std::string_view>({"read", "write", "scan"});

// Further clients, whose requests have several consecutive pages.
struct BulkLoad {
  [[nodiscard]] bool is_closed_loop() const { return rate == 0; }

  std::uint64_t client_count = 0;
  Operation operation = Operation::kRead;
  std::uint64_t page_count = 128;
  std::uint64_t rate = 0;  // Of all these clients together.
};

// The values that a preset sets.
struct Scale {
  std::uint64_t process_count;  // Workers, and connections or attached processes.
  std::uint64_t small_pool_bytes;
  std::uint64_t large_pool_bytes;
  std::uint64_t data_bytes;
  std::uint64_t log_bytes;
  std::uint64_t spare_bytes;  // 0 selects the server's default.
  std::uint64_t read_rate;    // Per second, as all rates.
  std::uint64_t write_rate;
  std::uint64_t thread_count;
};
inline constexpr auto kPresetNames =
    std::to_array<std::string_view>({"quick", "small-host", "workstation", "production"});
inline constexpr auto kPresets = std::to_array<Scale>({
    {8, 64 * kMiB, 384 * kMiB, 512 * kMiB, 256 * kMiB, 0, 5000, 800, 1},
    {300, 512 * kMiB, 3 * kGiB, 4 * kGiB, kGiB, kGiB, 12'500, 2000, 1},
    {300, kGiB, 6400 * kMiB, 12 * kGiB, 2 * kGiB, 6 * kGiB, 100'000, 16'000, 3},
    {1500, 6656 * kMiB, 40 * kGiB, 44 * kGiB, 4 * kGiB, 22 * kGiB, 250'000, 40'000, 16},
});

struct FaultRate {
  std::string role;
  double rate = 0;
};

struct BenchOptions {
  [[nodiscard]] bool has_own_instance() const { return server.address == SocketAddress{}; }
  [[nodiscard]] bool uses_library() const { return transport >= Transport::kLibrary; }
  [[nodiscard]] std::uint64_t get_client_count() const {
    return client_count.value_or(scale.process_count);
  }
  [[nodiscard]] Duration get_control_duration() const {
    return control_duration.value_or(resize_count > 0 ? duration : Duration::zero());
  }

  // The target.
  ClientOptions server{.address = {}};
  std::vector<SocketAddress> other_members;
  Transport transport = Transport::kResp;
  std::string volume_name;
  bool allows_overwrite = false;
  std::uint64_t page_size_bytes = 8 * kKiB;  // A pagepool server's own value takes precedence.

  // The instance that the run starts if `server` has no address.
  std::string parent_directory = "/var/tmp";
  std::string instance_directory;  // If it is set, the instance is kept for later runs.
  std::string server_executable = "/proc/self/exe";
  std::optional<std::uint64_t> worker_count;
  std::vector<std::string> server_arguments;

  // The load.
  Scale scale = kPresets.front();
  std::uint64_t seed = 0;
  ContentKind content_kind = ContentKind::kRandom;  // A verified record's kind takes precedence.
  AccessPattern pattern = AccessPattern::kZipf;
  double zipf_exponent = 0.99;
  Duration pattern_period = std::chrono::seconds(10);
  std::uint64_t scan_rate = 0;
  BulkLoad bulk;
  std::string trace_path;
  bool is_closed_loop = false;
  std::optional<std::uint64_t> client_count;
  std::uint64_t writer_percent = 0;  // 0: every client reads and writes.
  std::uint64_t depth = 1;
  std::uint64_t idle_process_count = 0;
  std::uint64_t pin_holder_count = 0;
  Duration pin_duration = std::chrono::seconds(30);
  std::uint64_t exit_rate = 0;
  bool touches_pool = false;
  bool reserves_cpus = false;  // One for each of `scale.thread_count`.

  // The phases.
  bool skips_preload = false;
  bool skips_read_back = false;
  Duration warmup_duration = std::chrono::seconds(2);
  bool ramps_up = false;
  std::optional<Duration> control_duration;
  Duration duration = std::chrono::seconds(10);
  std::uint64_t resize_count = 0;
  Duration resize_interval = std::chrono::seconds(5);
  std::optional<Duration> resize_timeout;
  bool shrinks_first = false;
  bool fills_before_shrink = false;
  double dirty_ratio = 0;
  std::uint64_t restart_count = 0;
  Duration restart_interval = std::chrono::seconds(10);
  std::string restart_executable;
  bool restarts_by_kill = false;

  // Faults.
  std::vector<FaultRate> kill_rates;
  std::vector<FaultRate> stop_rates;
  Duration stop_duration = std::chrono::seconds(30);
  std::optional<Duration> worker_change_interval;
  std::vector<std::string> instance_kill_phases;

  // Checks.
  Duration max_latency = std::chrono::seconds(2);
  Duration request_timeout = std::chrono::seconds(30);
  std::optional<Duration> stalled_threshold;
  bool reconnects = false;
  Duration reconnect_timeout = std::chrono::minutes(5);
  std::string saved_record_path;
  std::string verified_record_path;
};

// Returns the index of `text` in `names`, ignoring letter case.
Result<std::size_t> parse_choice(std::string_view option_name, std::string_view text,
                                 std::span<const std::string_view> names);

// Parses a number from `minimum` to `maximum`.
Result<double> parse_number(std::string_view option_name, std::string_view text, double minimum,
                            double maximum);

// Parses ROLE=RATE.
Result<FaultRate> parse_fault_rate(std::string_view option_name, std::string_view text);

Status validate_options(const BenchOptions& options);

}  // namespace pagepool::bench
