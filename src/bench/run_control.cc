#include "bench/run_control.h"

#include <numeric>

#include "base/log.h"
#include "bench/interrupt.h"
#include "bench/socket_driver.h"

namespace pagepool::bench {
namespace {

constexpr Duration kControlPollInterval = std::chrono::milliseconds(20);
constexpr Duration kProgressInterval = std::chrono::seconds(10);
constexpr std::uint32_t kChunkPageCount = 65'536;

}  // namespace

Status RunControl::wait_for(Duration duration) {
  const TimePoint deadline = get_time() + duration;
  while (true) {
    PAGEPOOL_TRY(check_interrupt());
    if (context_.state.is_stopping()) {
      return make_error(ErrorCode::kUnavailable, "the load stopped after a failure");
    }
    if (context_.state.is_paused() && context_.state.get_epoch() > 0) PAGEPOOL_TRY(end_outage());
    const Duration remaining = deadline - get_time();
    if (remaining <= Duration::zero()) return {};
    sleep_for(std::min(remaining, kControlPollInterval));
  }
}

Status RunControl::run_with_reconnect(const std::function<Status()>& operation) {
  Status status = operation();
  const TimePoint deadline = get_time() + context_.options.reconnect_timeout;
  while (!status && context_.options.reconnects && get_time() < deadline) {
    PAGEPOOL_TRY(check_interrupt());
    sleep_for(kControlPollInterval);
    if (context_.primary != nullptr) PAGEPOOL_TRY(context_.primary->wait_for_primary());
    status = operation();
  }
  return status;
}

Status RunControl::transfer_range(std::string_view activity, LoadPurpose purpose,
                                  Operation operation, std::uint32_t page_count) {
  TimePoint next_progress_time;
  std::vector<std::uint32_t> chunk;
  for (std::uint32_t done_count = 0; done_count < page_count; done_count += chunk.size()) {
    if (get_time() >= next_progress_time) {
      log_info("{}: {} of {} pages", activity, done_count, page_count);
      next_progress_time = get_time() + kProgressInterval;
    }
    chunk.resize(std::min(kChunkPageCount, page_count - done_count));
    std::iota(chunk.begin(), chunk.end(), done_count);
    PAGEPOOL_TRY(
        run_with_reconnect([&] { return transfer_pages(context_, purpose, operation, chunk); }));
  }
  return {};
}

Status RunControl::end_outage() {
  OutageRecord outage{{.start = get_time()}};
  log_info("the server is unavailable; the load is paused");
  if (context_.options.has_own_instance()) PAGEPOOL_TRY(instance_.restart_server());
  if (context_.primary != nullptr) PAGEPOOL_TRY(context_.primary->wait_for_primary());
  // A lost host closes no connection, so its outage is noticed only when another member serves.
  if (const TimePoint time = context_.state.get_last_write_time(); time > result_.start_time)
    outage.range.start = std::min(outage.range.start, time);
  std::vector<std::uint32_t> page_numbers{0};
  const auto verify_pages = [&] {
    return transfer_pages(context_, LoadPurpose::kVerification, Operation::kRead, page_numbers);
  };
  PAGEPOOL_TRY(run_with_reconnect(verify_pages));
  outage.range.end = get_time();

  const WriteRecord& record = context_.checker.get_record();
  page_numbers.clear();
  for (std::uint32_t number = 1; number < context_.checker.get_data_set().page_count; ++number) {
    if (record.begin_read(number).previous.write_id > verified_time_)
      page_numbers.push_back(number);
  }
  verified_time_ = record.get_logical_time();
  PAGEPOOL_TRY(run_with_reconnect(verify_pages));
  outage.verified_page_count = 1 + page_numbers.size();
  log_info("the server answered after {}; verified {} pages",
           format_duration(outage.range.get_duration()), outage.verified_page_count);
  result_.outages.push_back(outage);
  context_.state.resume_load();
  return {};
}

}  // namespace pagepool::bench
