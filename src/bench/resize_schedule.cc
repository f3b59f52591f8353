#include "bench/resize_schedule.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "bench/distributions.h"
#include "bench/interrupt.h"
#include "bench/resize_impact.h"
#include "bench/socket_driver.h"
#include "bench/status_checker.h"
#include "client/control.h"

namespace pagepool::bench {
namespace {

constexpr Duration kMemoryReturnTimeout = std::chrono::seconds(10);
// Other allocations on the host change the total too.
constexpr double kMemoryReturnShare = 0.9;

class ResizeSchedule {
 public:
  ResizeSchedule(const LoadContext& context, RunControl& control, const LocalInstance& instance,
                 RunResult& result)
      : context_(context),
        options_(context.options),
        data_set_(context.checker.get_data_set()),
        control_(control),
        instance_(instance),
        records_(result.resizes),
        controls_(result.controls) {}

  Status run_resizes() {
    const Scale& scale = options_.scale;
    while (records_.size() < options_.resize_count) {
      PAGEPOOL_TRY(refresh_status());
      const bool is_shrink = status_.pool_bytes > scale.small_pool_bytes;
      if (is_shrink && options_.fills_before_shrink) PAGEPOOL_TRY(fill_pool());
      if (is_shrink) PAGEPOOL_TRY(dirty_pool());
      PAGEPOOL_TRY(run_resize(is_shrink ? scale.small_pool_bytes : scale.large_pool_bytes));
      PAGEPOOL_TRY(control_.wait_for(options_.resize_interval));
      if (is_control_due()) PAGEPOOL_TRY(run_control());
    }
    for (const std::string& phase : options_.instance_kill_phases) {
      if (count_kills(phase) > 0) continue;
      return make_error(ErrorCode::kNotFound,
                        "no resize was observed in phase {}; increase --resizes", phase);
    }
    return {};
  }

 private:
  bool is_control_due() const {
    return !controls_.empty() && options_.resize_interval >= kResizeWindowTail &&
           records_.back().outcome == "committed" &&
           records_.back().target_bytes == records_.front().before.pool_bytes;
  }

  // Waits until the time after the last resize's window can hold each window since the last
  // control.
  Status run_control() {
    Duration duration = options_.get_control_duration();
    for (const ResizeRecord& record : records_) {
      if (record.range.start < controls_.back().end) continue;
      duration = std::max(duration, record.get_window().get_duration() + kSampleInterval);
    }
    // No sample may belong to both a control and a resize.
    const TimePoint start = records_.back().get_window().end + 2 * kSampleInterval;
    PAGEPOOL_TRY(control_.wait_for(start + duration - get_time()));
    controls_.push_back({start, get_time()});
    return control_.wait_for(2 * kSampleInterval);
  }

  Status refresh_status() {
    return control_.run_with_reconnect([&]() -> Status {
      PAGEPOOL_ASSIGN(status_, fetch_status(context_.server));
      return {};
    });
  }

  Status fill_pool() {
    const std::uint64_t frame_count = status_.pool_bytes / data_set_.page_size_bytes;
    PAGEPOOL_TRY(
        control_.transfer_range("fill", LoadPurpose::kPreparation, Operation::kRead,
                                std::min<std::uint64_t>(frame_count, data_set_.page_count)));
    PAGEPOOL_TRY(control_.wait_for(kResizeWindowTail));  // Lets the queues behind the fill drain.
    return refresh_status();
  }

  // Writes pages in random order, each at most once, until --dirty-ratio of the pool is dirty.
  Status dirty_pool() {
    const auto target_bytes = static_cast<std::uint64_t>(options_.dirty_ratio * status_.pool_bytes);
    const Permutation page_order(data_set_.page_count, ~options_.seed + records_.size());
    for (std::uint64_t written_count = 0; status_.dirty_bytes < target_bytes;) {
      if (written_count >= data_set_.page_count) {
        return make_error(ErrorCode::kResourceExhausted,
                          "dirty_bytes is {} and not {} after a write of every page; increase "
                          "--data-size or --wal-size, or pass -- --checkpoint-start-percent 90",
                          format_size(status_.dirty_bytes), format_size(target_bytes));
      }
      std::vector<std::uint32_t> page_numbers(std::max(target_bytes - status_.dirty_bytes, kMiB) /
                                              data_set_.page_size_bytes);
      for (std::uint32_t& number : page_numbers) number = page_order.get_element(written_count++);
      PAGEPOOL_TRY(
          transfer_pages(context_, LoadPurpose::kPreparation, Operation::kWrite, page_numbers));
      PAGEPOOL_TRY(refresh_status());
    }
    return {};
  }

  std::size_t count_kills(const std::string& phase) const {
    return std::ranges::count(records_, phase, &ResizeRecord::killed_phase);
  }

  void send_resize(ResizeRecord& record) const {
    const auto command = make_resize_command({record.target_bytes, options_.resize_timeout});
    record.range.start = get_time();
    const auto reply = run_long_command(context_.server, command, std::chrono::seconds(1),
                                        [](const auto&) { return check_interrupt().has_value(); });
    record.range.end = get_time();
    record.outcome = reply ? "committed" : classify_control_error(reply.error()).outcome;
    record.reply = reply ? reply->dump() : reply.error().message;
  }

  Status send_resize_and_kill(ResizeRecord& record) const {
    const std::string phase = std::ranges::min(options_.instance_kill_phases, {},
                                               [&](const auto& name) { return count_kills(name); });
    PAGEPOOL_ASSIGN(PhaseKiller killer, PhaseKiller::connect(context_.server));
    const std::jthread thread([&](const std::stop_token& stop) {
      if (killer.kill_in_phase(stop, phase, context_.state, instance_)) record.killed_phase = phase;
    });
    send_resize(record);
    return {};
  }

  Status run_resize(std::uint64_t target_bytes) {
    ResizeRecord record{target_bytes, status_};
    PAGEPOOL_ASSIGN(const std::uint64_t initial_memory_bytes, read_host_shared_memory());
    if (options_.instance_kill_phases.empty()) {
      send_resize(record);
    } else {
      PAGEPOOL_TRY(send_resize_and_kill(record));
    }
    if ((options_.dirty_ratio > 0 || options_.touches_pool) && options_.has_own_instance() &&
        record.is_shrink() && record.outcome == "committed") {
      PAGEPOOL_TRY(wait_for_memory(record, initial_memory_bytes));
    }
    records_.push_back(record);
    if (options_.resize_interval >= kResizeWindowTail && record.outcome == "committed") {
      PAGEPOOL_TRY(wait_for_remapping(records_.back()));
    }
    log_info("resize {} of {} to {}: {} after {}", records_.size(), options_.resize_count,
             format_size(target_bytes), record.outcome == "committed" ? "committed" : record.reply,
             format_duration(record.range.get_duration()));
    PAGEPOOL_TRY(control_.wait_for(Duration::zero()));
    const bool is_disconnected = record.outcome == "unknown" || record.outcome == "unreachable";
    if (record.outcome == "error" ||
        (is_disconnected && record.killed_phase.empty() && !options_.reconnects)) {
      return make_error(ErrorCode::kIo, "the resize request failed: {}", record.reply);
    }
    return control_.run_with_reconnect([&] { return check_resize(record); });
  }

  Status wait_for_remapping(ResizeRecord& record) {
    while (true) {
      PAGEPOOL_TRY(refresh_status());
      record.remapping_duration = get_time() - record.range.end;
      if (!status_.is_remapping) return {};
      PAGEPOOL_TRY(control_.wait_for(kSampleInterval));
    }
  }

  static Status wait_for_memory(ResizeRecord& record, std::uint64_t initial_memory_bytes) {
    const double expected_bytes =
        initial_memory_bytes -
        kMemoryReturnShare * (record.before.pool_bytes - record.target_bytes);
    while (get_time() < record.range.end + kMemoryReturnTimeout) {
      PAGEPOOL_ASSIGN(const std::uint64_t memory_bytes, read_host_shared_memory());
      if (memory_bytes <= expected_bytes) {
        record.memory_return_duration = get_time() - record.range.start;
        break;
      }
      sleep_for(std::chrono::milliseconds(2));
    }
    return {};
  }

  Status check_resize(const ResizeRecord& record) const {
    PAGEPOOL_ASSIGN(Client client, Client::connect(context_.server));
    PAGEPOOL_ASSIGN(const PoolStatus after, fetch_status(client));
    auto violation = check_resize_effect(record.before, after, record.target_bytes, record.outcome);
    if (!violation && record.outcome == "committed") {
      PAGEPOOL_ASSIGN(const std::vector<ServerProcess> processes, fetch_processes(client));
      violation = check_process_generations(processes, after.generation);
    }
    if (violation) context_.state.report_violation(*violation);
    return {};
  }

  const LoadContext& context_;
  const BenchOptions& options_;
  const DataSet& data_set_;
  RunControl& control_;
  const LocalInstance& instance_;
  std::vector<ResizeRecord>& records_;
  std::vector<TimeRange>& controls_;
  PoolStatus status_;
};

}  // namespace

Status run_resize_schedule(const LoadContext& context, RunControl& control,
                           const LocalInstance& instance, RunResult& result) {
  return ResizeSchedule(context, control, instance, result).run_resizes();
}

}  // namespace pagepool::bench
