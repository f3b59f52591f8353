#include "bench/run_state.h"

#include <sched.h>

#include "platform/clock.h"

namespace pagepool::bench {

void RunState::record_latency(LatencyKind kind, Duration latency) {
  const std::size_t shard_index = static_cast<std::size_t>(::sched_getcpu()) % kShardCount;
  Buckets& buckets = shards_[shard_index][static_cast<std::size_t>(kind)];
  ++buckets[Histogram::get_bucket_index(std::max(latency, Duration::zero()).count())];
  if (kind == LatencyKind::kSendDelay) return;
  if (latency > latency_limit_) add_count(Counter::kSlowRequests);
  Duration maximum = max_latency_.load();
  while (latency > maximum && !max_latency_.compare_exchange_weak(maximum, latency)) {
  }
}

Histogram RunState::get_histogram(LatencyKind kind) const {
  Histogram histogram;
  for (const auto& shard : shards_) {
    const Buckets& buckets = shard[static_cast<std::size_t>(kind)];
    for (std::size_t index = 0; index < buckets.size(); ++index) {
      histogram.counts[index] += buckets[index].load(std::memory_order_relaxed);
    }
  }
  return histogram;
}

void RunState::add_count(Counter counter, std::uint64_t count) {
  counts_[static_cast<std::size_t>(counter)] += count;
}

std::uint64_t RunState::get_count(Counter counter) const {
  return counts_[static_cast<std::size_t>(counter)].load();
}

void RunState::report_violation(const Violation& violation) {
  const auto index = static_cast<std::size_t>(violation.kind);
  ++violation_counts_[index];
  add_message(fmt::format("{}: {}", kViolationNames[index], violation.message));
}

std::uint64_t RunState::get_violation_count(ViolationKind kind) const {
  return violation_counts_[static_cast<std::size_t>(kind)].load();
}

void RunState::report_failure(std::string_view message, std::uint64_t request_count) {
  add_count(Counter::kFailedRequests, request_count);
  add_message(fmt::format("failed: {}", message));
}

void RunState::add_message(std::string_view message) {
  const std::uint64_t index = message_count_++;
  if (index < messages_.size()) messages_[index] = FixedString<255>(message);
}

std::vector<std::string> RunState::get_messages() const {
  std::vector<std::string> messages;
  for (const auto& message : messages_) {
    if (!message.get_text().empty()) messages.emplace_back(message.get_text());
  }
  return messages;
}

void RunState::pause_load(std::uint32_t epoch) {
  if (epoch % 2 == 1) epoch_.compare_exchange_strong(epoch, epoch + 1);
}

std::optional<std::uint32_t> RunState::wait_until_resumed() const {
  while (!is_stopping()) {
    if (const std::uint32_t epoch = get_epoch(); epoch % 2 == 1) return epoch;
    sleep_for(std::chrono::milliseconds(20));
  }
  return std::nullopt;
}

void RunState::report_disconnection(std::uint32_t epoch, bool reconnects, std::string_view message,
                                    std::uint64_t request_count) {
  if (reconnects) pause_load(epoch);
  if (get_epoch() != epoch) return add_count(Counter::kInterruptedRequests, request_count);
  // The loss of an idle connection is a failure too.
  report_failure(message, std::max<std::uint64_t>(request_count, 1));
  request_stop();
}

}  // namespace pagepool::bench
