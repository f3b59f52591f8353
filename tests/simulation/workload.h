#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "layout/shared_state.h"
#include "simulation/history_checker.h"
#include "simulation/scheduler.h"
#include "simulation/volume_checker.h"

namespace pagepool::simulation {

inline constexpr std::uint32_t kMainPageCount = 48;
// The second volume is truncated, extended, renamed, deleted and created under load.
inline constexpr std::uint32_t kScratchPageCount = 8;
inline constexpr std::uint32_t kTotalPageCount = kMainPageCount + kScratchPageCount;
inline constexpr std::size_t kMaxPipelineDepth = 3;

// The server listens on the first path. The second leads to it once its pages have been read back.
inline constexpr const char* kServerSocketPath = "/run/server.sock";
inline constexpr const char* kClientSocketPath = "/run/clients.sock";

// What the clients know. It outlives every process and every start of the instance.
struct Workload {
  [[nodiscard]] PageKey get_key(PageIndex page_index) const {
    if (page_index < kMainPageCount) return {main_volume_id, page_index};
    return {scratch_volume_id, page_index - kMainPageCount};
  }
  [[nodiscard]] std::string get_volume_name(PageIndex page_index) const {
    return page_index < kMainPageCount ? "main" : scratch_name;
  }

  // Each of these starts operations on 1 to `max_count` pages, of which a few are hot.
  [[nodiscard]] std::vector<PageOperation> draw_pages(std::size_t max_count) const;
  [[nodiscard]] std::vector<PageOperation> draw_consecutive_pages(std::size_t max_count) const;

  // Returns how long a client waits before its next request.
  [[nodiscard]] Duration draw_think_time() const;

  // Takes the volumes' ids and names from the instance, while no volume operation is in progress.
  // Returns the page count of the scratch volume, which is 0 if it does not exist.
  std::uint32_t refresh_volumes();

  HistoryChecker history{kTotalPageCount};
  SharedState shared;  // Of the latest start. Only checks use it.
  // In a group, it waits for a serving primary and makes `shared` refer to that.
  std::function<void()> select_instance = [] {};
  VolumeId main_volume_id = 0;
  VolumeId scratch_volume_id = 0;
  std::string scratch_name;
  VolumeChecker scratch_checker{{"scratch", kScratchPageCount}};
  // While the scratch volume is being removed and restored: the pages that it keeps. 0 deletes it.
  std::optional<std::uint32_t> retained_page_count;
  bool is_restoring_volume = false;
  std::map<std::uint64_t, std::uint64_t> extent_counts;  // By generation.
  Duration max_think_time{};
  TimePoint delay_exemption_time;      // When an exception to P4 last applied.
  std::vector<SharedState> instances;  // Of every start so far. Only checks use them.
  bool is_stopping = false;            // Clients finish their requests and start no more.
};

// Each of these sends a random number of page requests: on one RESP connection, or from the threads
// of an attached process.
void run_resp_client(Workload& workload);
void run_attached_process(Workload& workload);
void run_deferred_client(Workload& workload);  // One such thread, with deferred commits.

// Reads every page through the library. No write may be in flight.
void verify_all_pages(Workload& workload);

// Each of these sends control requests until the workload stops. End its process at an outage.
void run_volume_client(Workload& workload);
void run_resize_client(Workload& workload);
void run_cancellation_client(Workload& workload);
void run_worker_count_client(Workload& workload);

class RespConnection;

// Requests one resize, and checks P2 and P5 against its outcome.
Status resize_pool(Workload& workload, RespConnection& connection, std::uint32_t extent_count,
                   std::optional<Duration> timeout);

}  // namespace pagepool::simulation
