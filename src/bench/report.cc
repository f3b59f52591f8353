#include "bench/report.h"

#include <nlohmann/json.hpp>

#include "bench/resize_impact.h"

namespace pagepool::bench {
namespace {

using nlohmann::ordered_json;

constexpr Duration kHitRatioWindow = std::chrono::seconds(5);
constexpr std::array kComparedKinds = {LatencyKind::kRead, LatencyKind::kWrite};
constexpr double kNanosecondsPerMillisecond = 1e6;

template <typename Value>
ordered_json convert_optional(const std::optional<Value>& value) {
  return value ? ordered_json(*value) : ordered_json();
}

const char* get_latency_name(LatencyKind kind) {
  return kLatencyNames[static_cast<std::size_t>(kind)];
}

ordered_json describe_configuration(const LoadContext& context) {
  const BenchOptions& options = context.options;
  const DataSet& data_set = context.checker.get_data_set();
  return {{"seed", options.seed},
          {"server", format_socket_address(context.server.address)},
          {"transport", kTransportNames[static_cast<std::size_t>(options.transport)]},
          {"pattern", kPatternNames[static_cast<std::size_t>(options.pattern)]},
          {"zipf_exponent", options.zipf_exponent},
          {"page_contents", get_content_kind_name(context.checker.get_content_kind())},
          {"trace", options.trace_path},
          {"is_closed_loop", options.is_closed_loop},
          {"client_count", options.get_client_count()},
          {"depth", options.depth},
          {"read_rate", options.scale.read_rate},
          {"write_rate", options.scale.write_rate},
          {"volume", data_set.volume_name.get_text()},
          {"page_count", data_set.page_count},
          {"page_size_bytes", data_set.page_size_bytes},
          {"max_latency_ms", to_milliseconds(options.max_latency)},
          {"server_arguments", options.server_arguments}};
}

// Returns the median and the range of the field at `pointer`, or null if no row has it.
ordered_json summarize_field(const std::vector<ordered_json>& rows, const std::string& pointer) {
  const ordered_json::json_pointer path(pointer);
  std::vector<double> values;
  for (const ordered_json& row : rows) {
    if (row.contains(path) && row.at(path).is_number()) values.push_back(row.at(path));
  }
  if (values.empty()) return nullptr;
  return {{"median", *compute_median(values)},
          {"min", std::ranges::min(values)},
          {"max", std::ranges::max(values)}};
}

ordered_json summarize_direction(const ordered_json& resizes, std::string_view direction) {
  std::vector<ordered_json> rows;
  for (const ordered_json& row : resizes) {
    if (row.at("direction") == direction && row.at("outcome") == "committed") rows.push_back(row);
  }
  ordered_json summary = {{"count", rows.size()}};
  for (const std::string name : {"duration_ms", "memory_return_ms", "dirty_ratio",
                                 "hit_ratio_after", "first_usable_ms", "tenth_fewer_misses_ms"}) {
    summary[name] = summarize_field(rows, "/" + name);
  }
  for (const LatencyKind kind : kComparedKinds) {
    ordered_json impact;
    for (const char* name :
         {"ratio", "worst_p999_ms", "control_p999_ms", "control_ratio", "generator_share"}) {
      impact[name] = summarize_field(rows, fmt::format("/t1/{}/{}", get_latency_name(kind), name));
    }
    impact["is_conclusive"] =
        !impact["control_ratio"].is_null() && !impact["generator_share"].is_null() &&
        is_conclusive(impact["control_ratio"]["median"], impact["generator_share"]["median"]);
    summary["t1"][get_latency_name(kind)] = std::move(impact);
  }
  return summary;
}

class ReportBuilder {
 public:
  explicit ReportBuilder(const RunResult& result) : result_(result), timeline_(result.timeline) {
    for (const LatencyKind kind :
         {LatencyKind::kRead, LatencyKind::kWrite, LatencyKind::kSendDelay}) {
      std::vector<P999Series>& controls = control_p999_[kind];
      for (const TimeRange control : result.controls)
        controls.push_back(compute_series(control, kind));
    }
  }

  void add_measurements(ordered_json& report) const {
    ordered_json controls = ordered_json::array();
    for (const TimeRange control : result_.controls) controls.push_back(describe_range(control));
    report["control"] = controls.empty() ? ordered_json() : controls.front();
    report["controls"] = std::move(controls);
    report["measurement"] = describe_range(result_.measurement);
    report["measurement_over_control"] = compare_range(result_.measurement);
    report["total"] = describe_range({result_.start_time, TimePoint::max()});
    ordered_json resizes = ordered_json::array();
    std::map<std::string, std::uint64_t> outcome_counts;
    for (const ResizeRecord& record : result_.resizes) {
      resizes.push_back(describe_resize(record));
      ++outcome_counts[record.outcome];
    }
    report["resize_outcomes"] = outcome_counts;
    report["grow"] = summarize_direction(resizes, "grow");
    report["shrink"] = summarize_direction(resizes, "shrink");
    report["resizes"] = std::move(resizes);
    report["restarts"] = ordered_json::array();
    for (const RestartRecord& record : result_.restarts)
      report["restarts"].push_back(describe_restart(record));
    report["outages"] = ordered_json::array();
    for (const OutageRecord& outage : result_.outages) {
      ordered_json fields = describe_times(outage.range);
      fields["verified_page_count"] = outage.verified_page_count;
      report["outages"].push_back(std::move(fields));
    }
    report["series_1s"] = describe_series(kSamplesPerSecond);
    report["series_100ms"] = describe_series(1);
  }

 private:
  ordered_json describe_times(TimeRange range) const {
    return {{"start_seconds", to_seconds(range.start - result_.start_time)},
            {"duration_ms", range.get_duration().count() / kNanosecondsPerMillisecond}};
  }

  ordered_json describe_range(TimeRange range) const {
    const std::span<const LatencySample> samples = timeline_.select_latencies(range);
    if (samples.empty()) return nullptr;
    const TimeRange sampled_range{samples.front().range.start, samples.back().range.end};
    // The last sample extends past the end of the load.
    const TimePoint load_end_time = result_.measurement.end > sampled_range.start
                                        ? std::min(sampled_range.end, result_.measurement.end)
                                        : sampled_range.end;
    ordered_json fields = describe_times(sampled_range);
    for (std::size_t kind = 0; kind < kLatencyNames.size(); ++kind) {
      const Histogram histogram = merge_latencies(samples, static_cast<LatencyKind>(kind));
      const std::uint64_t count = histogram.get_total_count();
      if (count == 0) continue;
      ordered_json& latency = fields[kLatencyNames[kind]];
      latency["count"] = count;
      latency["per_second"] = std::round(count / to_seconds(load_end_time - sampled_range.start));
      for (const auto& [name, quantile] :
           {std::pair("p50_ms", 0.5), {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1.0}}) {
        latency[name] = histogram.get_quantile(quantile) / kNanosecondsPerMillisecond;
      }
    }
    fields["hit_ratio"] = convert_optional(timeline_.compute_hit_ratio(range));
    if (const StatusSample* sample = timeline_.find_status(range.end)) {
      fields["generation"] = sample->status.generation;
      fields["pool_bytes"] = sample->status.pool_bytes;
      fields["usable_bytes"] = sample->status.usable_bytes;
      fields["dirty_bytes"] = sample->status.dirty_bytes;
      fields["resize_phase"] = sample->status.resize_phase;
      fields["resize_activity"] = sample->status.resize_activity;
      fields["host_shared_memory_bytes"] = convert_optional(sample->host_shared_memory_bytes);
      fields["host_steal_seconds"] = to_seconds(sample->host_steal_time);
    }
    return fields;
  }

  ordered_json describe_series(std::size_t samples_per_row) const {
    const std::vector<LatencySample>& samples = timeline_.latencies;
    ordered_json rows = ordered_json::array();
    for (std::size_t index = 0; index < samples.size(); index += samples_per_row) {
      const std::size_t last_index = std::min(index + samples_per_row, samples.size()) - 1;
      rows.push_back(describe_range({samples[index].range.start, samples[last_index].range.end}));
    }
    return rows;
  }

  P999Series compute_series(TimeRange range, LatencyKind kind) const {
    return compute_p999_by_second(timeline_.select_latencies(range), kind);
  }

  // Returns the last control before `time` and the first one after it, so that a drift cancels out.
  std::span<const P999Series> select_controls(TimePoint time, LatencyKind kind) const {
    const std::span<const P999Series> controls = control_p999_.at(kind);
    const auto next = std::ranges::upper_bound(result_.controls, time, {}, &TimeRange::start);
    const std::size_t index = std::max<std::ptrdiff_t>(next - result_.controls.begin() - 1, 0);
    return controls.subspan(index, std::min<std::size_t>(2, controls.size() - index));
  }

  ordered_json compare_range(TimeRange range) const {
    ordered_json fields = ordered_json::object();
    const auto send_delay =
        compare_with_controls(compute_series(range, LatencyKind::kSendDelay),
                              select_controls(range.start, LatencyKind::kSendDelay));
    for (const LatencyKind kind : kComparedKinds) {
      const P999Series window = compute_series(range, kind);
      const std::span<const P999Series> controls = select_controls(range.start, kind);
      const auto impact = compare_with_controls(window, controls);
      if (!impact) continue;
      ordered_json& row = fields[get_latency_name(kind)];
      row = {{"ratio", impact->get_ratio()},
             {"worst_p999_ms", impact->worst_p999_ns / kNanosecondsPerMillisecond},
             {"control_p999_ms", impact->control_p999_ns / kNanosecondsPerMillisecond},
             {"is_control_short", impact->is_control_short}};
      if (controls.size() == 2) {
        row["control_ratio"] =
            convert_optional(compute_control_ratio(controls[0], controls[1], window.size()));
      }
      if (send_delay)
        row["generator_share"] = send_delay->control_p999_ns / impact->control_p999_ns;
    }
    return fields;
  }

  // Adds the time from the request until the new memory takes pages, and until that shows.
  void describe_grow_effect(const ResizeRecord& record, TimePoint limit,
                            ordered_json& fields) const {
    const TimePoint start = record.range.start;
    const auto initial_ratio = timeline_.compute_hit_ratio({start - kHitRatioWindow, start});
    const auto add_first_time = [&](const char* name, const auto& is_reached) {
      const auto sample =
          std::ranges::find_if(timeline_.statuses, [&](const StatusSample& candidate) {
            return candidate.time > start && candidate.time <= limit && is_reached(candidate);
          });
      if (sample != timeline_.statuses.end()) fields[name] = to_milliseconds(sample->time - start);
    };
    add_first_time("first_usable_ms", [&](const StatusSample& sample) {
      return sample.status.usable_bytes > record.before.pool_bytes;
    });
    add_first_time("tenth_fewer_misses_ms", [&](const StatusSample& sample) {
      const auto ratio =
          timeline_.compute_hit_ratio({sample.time - std::chrono::seconds(1), sample.time});
      return initial_ratio && ratio && 1 - *ratio < 0.9 * (1 - *initial_ratio);
    });
  }

  ordered_json describe_resize(const ResizeRecord& record) const {
    const auto [start, end] = record.range;
    // A window that would include the next resize, or the end of the load, is not reported.
    const TimePoint limit =
        &record == &result_.resizes.back() ? result_.measurement.end : (&record + 1)->range.start;
    ordered_json fields = describe_times(record.range);
    fields["direction"] = record.is_shrink() ? "shrink" : "grow";
    fields["previous_pool_bytes"] = record.before.pool_bytes;
    fields["target_bytes"] = record.target_bytes;
    fields["outcome"] = record.outcome;
    fields["dirty_ratio"] =
        static_cast<double>(record.before.dirty_bytes) / record.before.pool_bytes;
    if (const auto duration = record.memory_return_duration) {
      fields["memory_return_ms"] = duration->count() / kNanosecondsPerMillisecond;
    }
    if (!record.killed_phase.empty()) fields["killed_phase"] = record.killed_phase;
    fields["remapping_ms"] = to_milliseconds(record.remapping_duration);
    if (record.get_window().end <= limit) fields["t1"] = compare_range(record.get_window());
    if (!record.is_shrink()) describe_grow_effect(record, limit, fields);
    fields["hit_ratio_before"] =
        convert_optional(timeline_.compute_hit_ratio({start - kHitRatioWindow, start}));
    if (end + kHitRatioWindow <= limit) {
      fields["hit_ratio_after"] =
          convert_optional(timeline_.compute_hit_ratio({end, end + kHitRatioWindow}));
    }
    fields["reply"] = record.outcome == "committed" ? ordered_json::parse(record.reply)
                                                    : ordered_json(record.reply);
    return fields;
  }

  ordered_json describe_restart(const RestartRecord& record) const {
    const auto [start, end] = record.range;
    const TimePoint limit =
        &record == &result_.restarts.back() ? result_.measurement.end : (&record + 1)->range.start;
    ordered_json fields = describe_times(record.range);
    fields["before"] = describe_range({start - (limit - end), start});
    fields["after"] = describe_range({start, limit});
    fields["reply"] = ordered_json::parse(record.reply);
    return fields;
  }

  const RunResult& result_;
  const Timeline& timeline_;
  std::map<LatencyKind, std::vector<P999Series>> control_p999_;
};

}  // namespace

ordered_json build_report(const LoadContext& context, const RunResult& result) {
  const RunState& state = context.state;
  std::uint64_t problem_count =
      state.get_count(Counter::kFailedRequests) + state.get_count(Counter::kSlowRequests);
  ordered_json violations;
  for (std::size_t kind = 0; kind < kViolationNames.size(); ++kind) {
    const std::uint64_t count = state.get_violation_count(static_cast<ViolationKind>(kind));
    violations[kViolationNames[kind]] = count;
    problem_count += count;
  }
  ordered_json report = {
      {"passed", problem_count == 0 && result.error.empty()},
      {"error", result.error.empty() ? ordered_json() : ordered_json(result.error)},
      {"violations", std::move(violations)},
      {"messages", state.get_messages()},
      {"slowest_request_ms", state.get_max_latency().count() / kNanosecondsPerMillisecond}};
  for (std::size_t counter = 0; counter < kCounterNames.size(); ++counter) {
    report[kCounterNames[counter]] = state.get_count(static_cast<Counter>(counter));
  }
  FaultCounts fault_counts = result.fault_counts;
  for (const ResizeRecord& record : result.resizes) {
    if (!record.killed_phase.empty()) ++fault_counts["kill_instance_in_" + record.killed_phase];
  }
  report["faults"] = fault_counts;
  report["killed_by_server"] = result.timeline.count_server_kills();
  report["configuration"] = describe_configuration(context);
  report["start_unix_time_ms"] = to_milliseconds(result.start_unix_time);
  report["preload_ms"] = to_milliseconds(result.preload_duration);
  ReportBuilder(result).add_measurements(report);
  return report;
}

}  // namespace pagepool::bench
