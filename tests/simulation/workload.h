#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "access/page_files.h"
#include "layout/shared_state.h"
#include "registry/participant.h"
#include "registry/waker.h"
#include "simulation/history_checker.h"
#include "storage/data_paths.h"

namespace pagepool::simulation {

inline constexpr std::uint32_t kMainPageCount = 48;
// The second volume is truncated, extended, renamed, deleted and created under load.
inline constexpr std::uint32_t kScratchPageCount = 8;
inline constexpr std::uint32_t kTotalPageCount = kMainPageCount + kScratchPageCount;

// What the clients know. It outlives every process and every start of the instance.
struct Workload {
  [[nodiscard]] PageKey get_key(PageIndex page_index) const {
    if (page_index < kMainPageCount) return {main_volume_id, page_index};
    return {scratch_volume_id, page_index - kMainPageCount};
  }

  HistoryChecker history{kTotalPageCount};
  VolumeId main_volume_id = 0;
  VolumeId scratch_volume_id = 0;
  // While the scratch volume is being removed and restored: the pages that it keeps. 0 deletes it.
  std::optional<std::uint32_t> retained_page_count;
  bool is_restoring_volume = false;
  std::map<std::uint64_t, std::uint64_t> extent_counts;  // By generation.
  Duration max_think_time{};
  bool is_stopping = false;  // Clients finish their requests and start no more.
};

// One start of the instance.
struct Instance {
  SharedState shared;
  std::span<std::byte> pool_range;
  DataPaths paths;
  PageFiles files;
  ServiceDescriptors service_descriptors{};
  int lock_descriptor = -1;  // Children do not inherit it.
};

// A pipelining client. Like a connection's buffers, it passes from a worker to its successor.
struct Connection {
  ChannelIndex channel_index = 0;
  std::uint64_t consumed_count = 0;
  std::deque<WriteId> writes;  // Sent and not answered.
  std::vector<HistoryChecker::PageOperation> reads;
};

// Generates and executes page requests as a worker, which never returns, or as an attached thread.
void run_page_client(Workload& workload, const Instance& instance, Participant& participant,
                     Connection& connection);

// Reads every page. No write may be in flight.
void verify_all_pages(Workload& workload, const Instance& instance, Participant& participant);

// Each of these sends control requests until the workload stops.
void run_volume_client(Workload& workload, const Instance& instance, ChannelIndex channel_index);
void run_resize_client(Workload& workload, const Instance& instance, ChannelIndex channel_index);
void run_cancellation_client(Workload& workload, const Instance& instance,
                             ChannelIndex channel_index);

// Requests one resize, checks P2 and P5 against its outcome, and returns its reply.
ControlReply resize_pool(Workload& workload, const Instance& instance, ChannelIndex channel_index,
                         const ResizeRequest& request);

// Checks that generations never go back, skip none and have one size each.
void check_committed_size(Workload& workload, const SharedState& shared);

}  // namespace pagepool::simulation
