#include "latency/latency_recorder.h"

#include <algorithm>

#include "latency/slow_log.h"

namespace pagepool {
namespace {

decltype(SlowRequest::resize_activity) get_resize_activity(const ResizeState& state) {
  const ResizeOperation operation = state.operation.load();
  const ResizeProgress progress = state.progress.load();
  if (operation.phase == ResizePhase::kIdle || !progress.describes_phase(operation)) return {};
  return progress.activity;
}

}  // namespace

std::pair<WaitCause, Duration> RequestTimer::find_longest_wait() const {
  const auto longest = std::ranges::max_element(wait_times_);
  return {static_cast<WaitCause>(longest - wait_times_.begin()), *longest};
}

void LatencyRecorder::log_slow_request(const RequestSummary& request,
                                       const RequestTimer& timer) const {
  const ProcessSlot& slot = shared_.slots[slot_index_];
  auto [cause, wait_time] = timer.find_longest_wait();
  if (cause == WaitCause::kLogWrite &&
      shared_.header->latency.log_space_wait_time.load() > get_time() - wait_time / 2) {
    cause = WaitCause::kLogSpace;
  }
  append_slow_request(shared_.header->latency, threshold_,
                      {.unix_time = get_unix_time(),
                       .duration = timer.get_duration(),
                       .wait_time = wait_time,
                       .first_key = request.first_key,
                       .resize_activity = get_resize_activity(shared_.header->resize),
                       .page_count = request.page_count,
                       .pid = slot.pid.load(),
                       .role = slot.role.load(),
                       .kind = request.kind,
                       .cause = cause});
}

void LatencyRecorder::record_library_request(const RequestSummary& request,
                                             const RequestTimer& timer,
                                             std::uint64_t weight) const {
  if (request.kind != RequestKind::kScan) {
    record_sample(request.kind == RequestKind::kWrite ? LatencyKind::kLibraryWrite
                                                      : LatencyKind::kLibraryRead,
                  timer.get_duration(), weight);
  }
  if (is_slow(timer)) log_slow_request(request, timer);
}

}  // namespace pagepool
