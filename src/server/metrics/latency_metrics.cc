#include "server/metrics/latency_metrics.h"

#include "latency/latency_totals.h"

namespace pagepool {
namespace {

void write_latency_histogram(MetricsWriter& writer, std::string_view operation,
                             const LatencyTotals& totals) {
  std::uint64_t request_count = 0;
  for (std::size_t index = 0; index < kLatencyBucketCount; ++index) {
    request_count += totals.bucket_counts[index];
    const std::string upper_bound =
        index + 1 == kLatencyBucketCount
            ? "+Inf"
            : fmt::format("{}", to_seconds(std::chrono::microseconds(1 << index)));
    writer.add_sample(fmt::format(R"(_bucket{{operation="{}",le="{}"}})", operation, upper_bound),
                      request_count);
  }
  writer.add_sample(fmt::format(R"(_sum{{operation="{}"}})", operation), totals.total_seconds);
  writer.add_sample(fmt::format(R"(_count{{operation="{}"}})", operation), request_count);
}

}  // namespace

void write_latency_metrics(MetricsWriter& writer, const SharedState& shared) {
  const LatencyState& state = shared.header->latency;
  const auto add_histogram = [&](std::string_view operation, LatencyKind kind) {
    write_latency_histogram(writer, operation, LatencyTotals::load(state, kind));
  };
  writer.begin_metric("request_duration_seconds", "Latency of RESP page requests.", "histogram");
  add_histogram("read", LatencyKind::kRespRead);
  add_histogram("write", LatencyKind::kRespWrite);
  writer.begin_metric("library_duration_seconds",
                      "Latency of the page requests of attached processes.", "histogram");
  add_histogram("read", LatencyKind::kLibraryRead);
  add_histogram("write", LatencyKind::kLibraryWrite);
  writer.begin_metric("disk_duration_seconds", "Latency of the disk I/O that requests wait for.",
                      "histogram");
  add_histogram("read", LatencyKind::kDiskRead);
  add_histogram("log_write", LatencyKind::kLogWrite);

  writer.begin_metric("slow_requests_total", "Entries added to the slow log.");
  for (std::size_t index = 0; index < kWaitCauseCount; ++index) {
    writer.add_sample(fmt::format(R"({{waited_for="{}"}})", kWaitCauseNames[index]),
                      state.slow_request_counts[index].load());
  }
  writer.begin_metric("background_work_seconds_total",
                      "Time that background threads ran, or their disk requests were in flight.");
  for (std::size_t index = 0; index < kWorkKindCount; ++index) {
    writer.add_sample(fmt::format(R"({{kind="{}"}})", kWorkKindNames[index]),
                      to_seconds(Duration(shared.header->pacing.busy_nanoseconds[index].load())));
  }
}

}  // namespace pagepool
