#include "simulation/overload_scenario.h"

#include "simulation/disk.h"
#include "simulation/resp_connection.h"
#include "simulation/server_run.h"
#include "simulation/simulated_socket.h"
#include "simulation/state_checks.h"

namespace pagepool::simulation {
namespace {

constexpr std::uint64_t kLargePageCount = 1024;
constexpr std::uint64_t kPhaseCount = 8;
constexpr std::uint64_t kWritesPerPhase = 500;
// A round takes 128 volume writes, and a cycle of the sweep up to 1,024.
constexpr std::uint64_t kOverloadLogBlockCount = 2048;
constexpr Duration kVolumeWriteTime = 20ms;
constexpr Duration kMaxWriteTime = 1s;

std::string make_numbered_page(std::uint64_t write_number) {
  return fmt::format("{:<{}}", write_number, kPageSizeBytes);
}

// Each phase has scattered, hot or sequential writes.
void write_and_verify_pages(Workload& workload) {
  Scheduler& scheduler = get_scheduler();
  RespConnection connection(workload.history);
  connection.execute_command(
      {"VOLUME.CREATE", "large", std::to_string(kLargePageCount * kPageSizeBytes)});
  std::map<std::string, std::uint64_t> write_numbers;  // By key.
  std::uint64_t random_page_count = 0;                 // 0 in a sequential phase.
  for (std::uint64_t number = 0; number < kPhaseCount * kWritesPerPhase; ++number) {
    if (number % kWritesPerPhase == 0) {
      random_page_count =
          scheduler.draw_element<std::uint64_t>({0, 200, kLargePageCount, kLargePageCount});
    }
    const std::uint64_t page_number =
        random_page_count == 0 ? number : 5 * scheduler.draw_integer(random_page_count);
    const std::string key = fmt::format("large:{}", page_number % kLargePageCount);
    connection.queue_command({"SET", key, make_numbered_page(number)});
    const std::optional<Reply> reply = connection.wait_for_reply(get_time() + kMaxWriteTime);
    SIMULATION_REQUIRE(reply, "write {} has waited for {} on a working disk:\n{}", number,
                       format_duration(kMaxWriteTime), describe_state(workload.shared));
    SIMULATION_REQUIRE(reply->get_status(), "write {} failed: {}", number, reply->text);
    write_numbers[key] = number;
  }
  for (const auto& [key, number] : write_numbers) {
    SIMULATION_REQUIRE(connection.execute_command({"GET", key}).text == make_numbered_page(number),
                       "P1: {} lacks write {}", key, number);
  }
  ++scheduler.counters["overloaded instances"];
  scheduler.stop();
}

}  // namespace

void run_overload_scenario(InstanceConfig config) {
  Scheduler& scheduler = get_scheduler();
  using enum CheckpointMode;
  config.log_block_count = kOverloadLogBlockCount;
  config.checkpoint_mode = scheduler.draw_element({kAuto, kInPlace, kSequential, kSequential});
  config.spare_bytes =
      scheduler.draw_element<std::uint64_t>({4, 24, 400, 400}) * config.spare_segment_bytes;
  config.run_capacity = scheduler.draw_element({2U, 8U, 128U, 128U});
  // The pool's size limits that of a run.
  config.extent_size_bytes *= scheduler.draw_element({1, 16});
  config.max_chunk_size_bytes = config.extent_size_bytes;
  get_disk().volume_write_time = kVolumeWriteTime;

  Workload workload;
  const ServerRun server(workload, config);
  while (!server.is_ready()) sleep_for(1ms);
  link_socket(kServerSocketPath, kClientSocketPath);
  scheduler.start_process("writer", FaultExposure::kNone,
                          [&] { write_and_verify_pages(workload); });
  while (true) sleep_for(1h);
}

}  // namespace pagepool::simulation
