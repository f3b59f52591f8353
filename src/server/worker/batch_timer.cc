#include "server/worker/batch_timer.h"

#include <algorithm>
#include <utility>

#include "server/commands/arguments.h"

namespace pagepool {
namespace {

WaitCause get_wait_cause(CommandStatus status, bool is_output_blocked) {
  switch (status) {
    case CommandStatus::kWaitingForRead:
      return WaitCause::kDiskRead;
    case CommandStatus::kWaitingForFrames:
      return WaitCause::kWriteAdmission;
    case CommandStatus::kWaitingForChannel:
      return WaitCause::kLogWrite;
    default:
      return is_output_blocked ? WaitCause::kClient : WaitCause::kCpu;
  }
}

RequestSummary make_summary(RequestKind kind, std::uint64_t page_count) {
  return {
      .kind = kind,
      .page_count = static_cast<std::uint32_t>(std::min<std::uint64_t>(page_count, UINT32_MAX))};
}

}  // namespace

void BatchTimer::start_batch(std::uint64_t old_bytes, std::uint64_t new_bytes) {
  const TimePoint now = get_time();
  arrival_times_.retain_input(old_bytes);
  if (new_bytes != 0 || arrival_times_.is_empty()) arrival_times_.add_input(new_bytes, now);
  timer_.add_wait(next_wait_cause_, now);
  if (now - timer_.get_duration() == arrival_times_.get_oldest_time()) return;
  // Until now, the request has waited for whatever delayed its predecessor.
  const WaitCause cause = timer_.find_longest_wait().first;
  timer_ = RequestTimer(arrival_times_.get_oldest_time());
  timer_.add_wait(cause, now);
}

std::optional<RequestSummary> BatchTimer::classify_request(const ServerCommand* command,
                                                           const Request& request) const {
  const Arguments arguments = request.arguments;
  if (command == nullptr || !command->accepts_argument_count(arguments.size())) return std::nullopt;
  const TransactionState& transaction = request.state.transaction;
  if (transaction.phase != TransactionPhase::kNone) {
    if (command->run != run_exec) return std::nullopt;
    if (transaction.written_page_count != 0 || transaction.first_version != 0) {
      return make_summary(RequestKind::kWrite, transaction.written_page_count);
    }
    if (transaction.snapshot_bytes == 0) return std::nullopt;
    return make_summary(RequestKind::kRead, transaction.snapshot_bytes /
                                                environment_.shared.get_config().page_size_bytes);
  }
  switch (command->kind) {
    case CommandKind::kRead:
      return make_summary(RequestKind::kRead, arguments.size() - 1);
    case CommandKind::kWrite:
      return make_summary(RequestKind::kWrite, count_written_pages(arguments));
    case CommandKind::kScan:
      return make_summary(RequestKind::kScan, parse_unsigned(arguments[3]).value_or(0));
    default:
      return std::nullopt;
  }
}

void BatchTimer::add_answered_request(const RequestSummary& summary, Arguments arguments) {
  if (summary.kind == RequestKind::kRead) ++read_count_;
  if (summary.kind == RequestKind::kWrite) ++write_count_;
  if (first_request_) return;
  first_request_ = summary;
  // A longer argument is not part of a valid key.
  constexpr std::size_t kMaxKeyBytes = 2 * kMaxVolumeNameLength;
  first_key_ = arguments.size() > 1 ? arguments[1].substr(0, kMaxKeyBytes) : "";
  if (summary.kind == RequestKind::kScan) {
    first_key_.append(":").append(arguments[2].substr(0, kMaxKeyBytes));
  }
}

void BatchTimer::finish_batch(CommandStatus status, bool is_output_blocked) {
  next_wait_cause_ = get_wait_cause(status, is_output_blocked);
  if (!first_request_) return;
  timer_.add_wait(WaitCause::kCpu);
  const Duration latency = timer_.get_duration();
  if (read_count_ != 0) recorder_.record_sample(LatencyKind::kRespRead, latency, read_count_);
  if (write_count_ != 0) recorder_.record_sample(LatencyKind::kRespWrite, latency, write_count_);
  if (recorder_.is_slow(timer_)) {
    first_request_->first_key = resolve_key(environment_.volumes, first_key_).value_or(PageKey{});
    recorder_.log_slow_request(*first_request_, timer_);
  }
  read_count_ = write_count_ = 0;
  first_request_.reset();
}

}  // namespace pagepool
