#include "bench/monitor.h"

#include "bench/status_checker.h"

namespace pagepool::bench {
namespace {

void sleep_until_next_sample(TimePoint origin) {
  sleep_for(kSampleInterval - (get_time() - origin) % kSampleInterval);
}

void sample_latencies(const std::stop_token& stop, const RunState& state, TimePoint origin,
                      std::vector<LatencySample>& samples) {
  std::vector<Histogram> totals(kLatencyNames.size());
  for (bool is_last = false; !is_last;) {
    sleep_until_next_sample(origin);
    is_last = stop.stop_requested();
    LatencySample sample{{samples.empty() ? origin : samples.back().range.end, get_time()}};
    for (std::size_t kind = 0; kind < totals.size(); ++kind) {
      const Histogram total = state.get_histogram(static_cast<LatencyKind>(kind));
      for (std::uint32_t index = 0; index < Histogram::kBucketCount; ++index) {
        const std::uint32_t count = total.counts[index] - totals[kind].counts[index];
        if (count > 0) sample.buckets[kind].push_back({index, count});
      }
      totals[kind] = total;
    }
    samples.push_back(std::move(sample));
  }
}

Status append_status_sample(Client& client, const LoadContext& context,
                            std::vector<StatusSample>& samples) {
  PAGEPOOL_ASSIGN(const PoolStatus status, fetch_status(client));
  // A member of a group can return with another disk.
  if (!samples.empty() &&
      (context.primary == nullptr || samples.back().status.start_epoch == status.start_epoch)) {
    const auto violation = check_status_order(samples.back().status, status);
    if (violation) context.state.report_violation(*violation);
  }
  samples.push_back({get_time(), status});
  PAGEPOOL_ASSIGN(samples.back().host_steal_time, read_host_steal_time());
  if (context.options.has_own_instance()) {
    PAGEPOOL_ASSIGN(samples.back().host_shared_memory_bytes, read_host_shared_memory());
  }
  return {};
}

Status poll_statuses(const LoadContext& context, TimePoint origin,
                     std::vector<StatusSample>& samples) {
  PAGEPOOL_ASSIGN(Client client, Client::connect(context.server));
  while (!context.state.is_stopping()) {
    PAGEPOOL_TRY(append_status_sample(client, context, samples));
    sleep_until_next_sample(origin);
  }
  return {};
}

void sample_statuses(const LoadContext& context, TimePoint origin,
                     std::vector<StatusSample>& samples) {
  while (const std::optional<std::uint32_t> epoch = context.state.wait_until_resumed()) {
    const Status status = poll_statuses(context, origin, samples);
    if (status) return;
    if (context.primary != nullptr) {  // The load continues on another member.
      sleep_until_next_sample(origin);
      continue;
    }
    context.state.report_disconnection(*epoch, context.options.reconnects, status.error().message,
                                       0);
  }
}

}  // namespace

Monitor::Monitor(const LoadContext& context, Timeline& timeline)
    : context_(context), timeline_(timeline) {
  sample_status_once();
  const TimePoint origin = get_time();
  latency_thread_ = std::jthread(sample_latencies, std::cref(context.state), origin,
                                 std::ref(timeline.latencies));
  if (context.server_kind != ServerKind::kPagepool) return;
  status_thread_ =
      std::jthread(sample_statuses, std::cref(context), origin, std::ref(timeline.statuses));
}

Monitor::~Monitor() {
  latency_thread_.request_stop();
  if (status_thread_.joinable()) status_thread_.join();
  if (!context_.state.is_paused()) sample_status_once();  // A paused load has lost its server.
}

void Monitor::sample_status_once() {
  if (context_.server_kind != ServerKind::kPagepool) return;
  // The load itself reports a server that does not answer.
  if (Result<Client> client = Client::connect(context_.server)) {
    std::ignore = append_status_sample(*client, context_, timeline_.statuses);
  }
}

}  // namespace pagepool::bench
