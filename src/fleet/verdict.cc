#include "fleet/verdict.h"

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "platform/text_file.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;
using Counts = std::map<std::string, std::uint64_t>;

struct Promise {
  const char* name;
  const char* statement;
  std::vector<const char*> violation_fields;  // JSON pointers into a report.
  const char* check_count_name;               // If this total is 0, the promise was not tested.
};

const std::array<Promise, 5> kPromises{{
    {"P1", "no acknowledged write is lost", {"/violations/lost"}, "read_back_page_count"},
    {"P2",
     "status reports exactly one committed generation",
     {"/violations/status"},
     "resize_count"},
    {"P3",
     "no page is torn, stale or misplaced",
     {"/violations/torn", "/violations/stale", "/violations/misplaced"},
     "read_count"},
    {"P4",
     "no request fails or exceeds the latency limit",
     {"/failed_request_count", "/slow_request_count"},
     "request_count"},
    {"P5", "no shrink is partly applied", {"/violations/status"}, "shrink_count"},
}};

template <typename Number = std::uint64_t>
Number get_optional_number(const ordered_json& row, const std::string& pointer) {
  const ordered_json::json_pointer path(pointer);
  return row.contains(path) && row.at(path).is_number() ? row.at(path).get<Number>() : 0;
}

// Resizes are counted from the sampled statuses, so those of an autoscaler count too.
Counts count_checks(const ordered_json& report) {
  const std::uint64_t read_count = get_optional_number(report, "/total/read/count");
  Counts counts{{"read_count", read_count},
                {"request_count", read_count + get_optional_number(report, "/total/write/count")},
                {"read_back_page_count", report.at("verified_page_count")},
                {"outage_count", report.at("outages").size()},
                {"interrupted_request_count", report.at("interrupted_request_count")},
                {"resize_count", 0},
                {"shrink_count", 0}};
  const ordered_json* previous = nullptr;
  for (const ordered_json& row : report.at("series_100ms")) {
    if (!row.contains("generation")) continue;
    if (previous != nullptr && row.at("generation") > previous->at("generation")) {
      counts["resize_count"] += row.at("generation").get<std::uint64_t>() -
                                previous->at("generation").get<std::uint64_t>();
      if (row.at("pool_bytes") < previous->at("pool_bytes")) ++counts["shrink_count"];
    }
    previous = &row;
  }
  return counts;
}

class ReportMerger {
 public:
  void add_file(const std::string& path) {
    ordered_json& host =
        hosts_.emplace_back(ordered_json{{"report", path}, {"outcome", "incomplete"}});
    Status status;
    try {
      status = add_report(path, host);
    } catch (const nlohmann::json::exception& exception) {
      status =
          make_error(ErrorCode::kProtocol, "not a report of pagepool bench: {}", exception.what());
    }
    if (status) return;
    host["message"] = status.error().message;
    ++incomplete_count_;
  }

  ordered_json build_verdict() {
    ordered_json promises = ordered_json::array();
    bool has_violation = false;
    for (const Promise& promise : kPromises) {
      has_violation |= violation_counts_[promise.name] > 0;
      promises.push_back({{"promise", promise.name},
                          {"verdict", judge_promise(promise)},
                          {"violation_count", violation_counts_[promise.name]},
                          {"check_count", totals_[promise.check_count_name]},
                          {"statement", promise.statement}});
    }
    ordered_json verdict = {{"passed", !has_violation && incomplete_count_ == 0},
                            {"host_count", hosts_.size()},
                            {"incomplete_count", incomplete_count_},
                            {"slowest_request_ms", slowest_request_ms_}};
    verdict.update(totals_);
    verdict["promises"] = std::move(promises);
    verdict["hosts"] = hosts_;
    verdict["series"] = ordered_json::array();
    for (const auto& [unix_seconds, values] : series_) {
      verdict["series"].emplace_back(values)["unix_time_ms"] = unix_seconds * 1000;
    }
    return verdict;
  }

 private:
  const char* judge_promise(const Promise& promise) {
    if (violation_counts_[promise.name] > 0) return "violated";
    if (incomplete_count_ > 0) return "inconclusive";
    return totals_[promise.check_count_name] > 0 ? "held" : "not_tested";
  }

  Status add_report(const std::string& path, ordered_json& host) {
    PAGEPOOL_ASSIGN(const std::string text, read_text_file(path, 4 * kGiB));
    if (text.empty()) return make_error(ErrorCode::kNotFound, "the run ended without a report");
    const ordered_json report = ordered_json::parse(text);
    const ordered_json& configuration = report.at("configuration");
    host["address"] = configuration.at("server");
    if (!run_keys_.insert(report.at("start_unix_time_ms").dump() + configuration.dump()).second) {
      return make_error(ErrorCode::kAlreadyExists, "an earlier report is from the same run");
    }
    for (const Promise& promise : kPromises) {
      for (const char* pointer : promise.violation_fields) {
        const std::uint64_t count = report.at(ordered_json::json_pointer(pointer));
        violation_counts_[promise.name] += count;
        if (count > 0) host["outcome"] = "violated";
      }
    }
    for (const auto& [name, count] : count_checks(report)) {
      host[name] = count;
      totals_[name] += count;
    }
    host["slowest_request_ms"] = report.at("slowest_request_ms");
    slowest_request_ms_ = std::max<double>(slowest_request_ms_, report.at("slowest_request_ms"));
    add_series(report);
    if (!report.at("messages").empty()) host["message"] = report.at("messages").front();
    if (const ordered_json& error = report.at("error"); !error.is_null()) {
      return make_error(ErrorCode::kUnavailable, "{}", error.get<std::string>());
    }
    if (host["outcome"] != "violated") host["outcome"] = "passed";
    return {};
  }

  void add_series(const ordered_json& report) {
    const double start_unix_seconds = report.at("start_unix_time_ms").get<double>() / 1000;
    for (const ordered_json& row : report.at("series_1s")) {
      // Rounding each term keeps consecutive rows in consecutive seconds despite jitter.
      auto& values = series_[std::llround(start_unix_seconds) +
                             std::llround(row.at("start_seconds").get<double>())];
      values["host_count"] += 1;
      values["pool_bytes"] += get_optional_number<double>(row, "/pool_bytes");
      for (const char* kind : {"read", "write"}) {
        const auto get_statistic = [&](const char* name) {
          return get_optional_number<double>(row, fmt::format("/{}/{}", kind, name));
        };
        values[fmt::format("{}s_per_second", kind)] += get_statistic("per_second");
        for (const char* name : {"p999_ms", "max_ms"}) {
          double& worst_ms = values[fmt::format("{}_{}", kind, name)];
          worst_ms = std::max(worst_ms, get_statistic(name));
        }
      }
    }
  }

  std::vector<ordered_json> hosts_;
  std::set<std::string> run_keys_;
  std::size_t incomplete_count_ = 0;
  double slowest_request_ms_ = 0;
  Counts totals_;
  Counts violation_counts_;  // By promise.
  std::map<std::int64_t, std::map<std::string, double>> series_;
};

}  // namespace

ordered_json merge_reports(const std::vector<std::string>& report_paths) {
  ReportMerger merger;
  for (const std::string& path : report_paths) merger.add_file(path);
  return merger.build_verdict();
}

}  // namespace pagepool
