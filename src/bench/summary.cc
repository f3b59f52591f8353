#include "bench/summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "bench/run_state.h"

namespace pagepool::bench {
namespace {

using nlohmann::ordered_json;

constexpr std::size_t kMaxMessageCount = 3;

std::optional<double> find_number(const ordered_json& fields, const std::string& pointer) {
  const ordered_json::json_pointer path(pointer);
  if (!fields.contains(path) || !fields.at(path).is_number()) return std::nullopt;
  return fields.at(path).get<double>();
}

double get_number(const ordered_json& fields, const std::string& pointer) {
  return find_number(fields, pointer).value_or(0);
}

std::string format_counts(std::string_view title, const ordered_json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) parts.push_back(name + " " + count.dump());
  return parts.empty() ? "" : fmt::format("{}: {}\n", title, fmt::join(parts, ", "));
}

std::string format_phase(const ordered_json& report, const char* phase_name) {
  const ordered_json& phase = report.at(phase_name);
  if (phase.is_null()) return "";
  std::string text =
      fmt::format("{:<12}{:>10}{:>9}{:>9}{:>9}{:>9}  {:.1f} s", phase_name, "per second", "p50 ms",
                  "p99", "p99.9", "max", get_number(phase, "/duration_ms") / 1000);
  if (const auto ratio = find_number(phase, "/hit_ratio")) {
    text += fmt::format(", {:.2f}% hits", 100 * *ratio);
  }
  text += '\n';
  for (const char* name : kLatencyNames) {
    if (!phase.contains(name)) continue;
    text += fmt::format("  {:<10}{:>10.0f}", name, get_number(phase.at(name), "/per_second"));
    for (const char* pointer : {"/p50_ms", "/p99_ms", "/p999_ms", "/max_ms"}) {
      text += fmt::format(" {:>8.3f}", get_number(phase.at(name), pointer));
    }
    text += '\n';
  }
  return text;
}

std::string format_throughput(const ordered_json& report) {
  const double write_count = get_number(report, "/total/write/count");
  const double request_count = get_number(report, "/total/read/count") + write_count;
  if (request_count == 0) return "";
  std::string text = fmt::format("throughput: {:.0f} requests/s",
                                 get_number(report, "/measurement/read/per_second") +
                                     get_number(report, "/measurement/write/per_second"));
  if (const double cpu_us = get_number(report, "/generator_cpu_us"); cpu_us > 0) {
    text += fmt::format(", generator CPU {:.1f} us/request", cpu_us / request_count);
  }
  if (const auto log_bytes = find_number(report, "/server_status/log_bytes")) {
    const double page_size_bytes = get_number(report, "/configuration/page_size_bytes");
    text += fmt::format(", log wrapped {:.1f} times", write_count * page_size_bytes / *log_bytes);
  }
  return text + '\n';
}

std::string format_direction(const ordered_json& report, const char* direction) {
  const ordered_json& fields = report.at(direction);
  if (fields.at("count") == 0) return "";
  std::string text = fmt::format("{}: median {:.0f} ms, max {:.0f} ms\n", direction,
                                 get_number(fields, "/duration_ms/median"),
                                 get_number(fields, "/duration_ms/max"));
  for (const auto& [name, impact] : fields.at("t1").items()) {
    if (impact.at("ratio").is_null()) continue;
    text += fmt::format(
        "  T1 {} {}: {:.2f}x ({:.2f} to {:.2f}x); p99.9 {:.3f} ms, control {:.3f} ms\n", direction,
        name, get_number(impact, "/ratio/median"), get_number(impact, "/ratio/min"),
        get_number(impact, "/ratio/max"), get_number(impact, "/worst_p999_ms/median"),
        get_number(impact, "/control_p999_ms/median"));
    const auto control_ratio = find_number(impact, "/control_ratio/median");
    text +=
        fmt::format("    between controls {}, generator's share {:.0f}%{}\n",
                    control_ratio ? fmt::format("{:.2f}x", *control_ratio) : "unknown",
                    100 * get_number(impact, "/generator_share/median"),
                    impact.at("is_conclusive").get<bool>() ? "" : ": the ratio is inconclusive");
  }
  if (const auto usable_ms = find_number(fields, "/first_usable_ms/median")) {
    text += fmt::format("  T6: new memory usable after {:.0f} ms", *usable_ms);
    if (const auto effect_ms = find_number(fields, "/tenth_fewer_misses_ms/median")) {
      text += fmt::format(", a tenth fewer misses after {:.0f} ms", *effect_ms);
    }
    text += '\n';
  }
  if (const auto duration_ms = find_number(fields, "/memory_return_ms/median")) {
    text += fmt::format("  T5: memory returned after {:.0f} ms with {:.1f}% of the pool dirty\n",
                        *duration_ms, 100 * get_number(fields, "/dirty_ratio/median"));
  }
  return text;
}

std::string format_hit_ratios(const ordered_json& report) {
  const auto after_shrink = find_number(report, "/shrink/hit_ratio_after/median");
  // The end of the control, when the pool of the smaller size is warmest.
  const auto control = find_number(report, "/resizes/0/hit_ratio_before");
  if (!after_shrink || !control || report.at("control").is_null() ||
      report.at("resizes").front().at("direction") != "grow") {
    return "";
  }
  return fmt::format("  T8: {:.2f}% hits in the 5 s after a shrink, {:.2f}% at the control's end\n",
                     100 * *after_shrink, 100 * *control);
}

std::string format_restarts(const ordered_json& report) {
  std::string text;
  for (const ordered_json& restart : report.at("restarts")) {
    text += fmt::format(
        "restart: paused {:.0f} ms, slowest request {:.0f} ms, hits {:.2f}% before and {:.2f}% "
        "after\n",
        get_number(restart, "/reply/pause_ms"),
        std::max(get_number(restart, "/after/read/max_ms"),
                 get_number(restart, "/after/write/max_ms")),
        100 * get_number(restart, "/before/hit_ratio"),
        100 * get_number(restart, "/after/hit_ratio"));
  }
  return text;
}

std::string format_verdict(const ordered_json& report) {
  std::vector<std::string> messages = report.at("messages");
  messages.resize(std::min(messages.size(), kMaxMessageCount));
  if (!report.at("error").is_null()) messages.push_back("error: " + report.value("error", ""));
  std::string text;
  for (const std::string& message : messages) text += escape_control_characters(message) + '\n';
  text += format_counts("violations", report.at("violations"));
  return text +
         fmt::format(
             "{}: {:.0f} failed requests, {:.0f} over {:.0f} ms, slowest {:.1f} ms, "
             "{:.0f} pages read back, seed {}\n",
             report.at("passed").get<bool>() ? "PASSED" : "FAILED",
             get_number(report, "/failed_request_count"), get_number(report, "/slow_request_count"),
             get_number(report, "/configuration/max_latency_ms"),
             get_number(report, "/slowest_request_ms"), get_number(report, "/verified_page_count"),
             report.at("configuration").at("seed").dump());
}

}  // namespace

std::string format_summary(const ordered_json& report) {
  ordered_json events = report.at("faults");
  for (const char* name : {"fork_count", "killed_attached_count", "stalled_connection_count",
                           "interrupted_request_count", "killed_by_server"}) {
    if (report.at(name) != 0) events[name] = report.at(name);
  }
  if (!report.at("outages").empty()) events["outage_count"] = report.at("outages").size();
  return format_phase(report, "control") + format_phase(report, "measurement") +
         format_throughput(report) + format_counts("resizes", report.at("resize_outcomes")) +
         format_direction(report, "grow") + format_direction(report, "shrink") +
         format_hit_ratios(report) + format_restarts(report) + format_counts("events", events) +
         format_verdict(report);
}

}  // namespace pagepool::bench
