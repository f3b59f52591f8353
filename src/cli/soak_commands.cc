#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/options.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "fleet/soak.h"
#include "fleet/verdict.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

std::string format_verdict(ordered_json verdict) {
  ordered_json failed_hosts = ordered_json::array();
  for (const ordered_json& host : verdict.at("hosts")) {
    if (host.at("outcome") != "passed") failed_hosts.push_back(host);
  }
  verdict.erase("hosts");
  verdict.erase("series");
  return format_record(verdict) + (failed_hosts.empty() ? "" : "\n") +
         format_columns(failed_hosts, {"report", "address", "outcome", "message"});
}

Result<ExitCode> print_verdict(const std::vector<std::string>& report_paths, bool is_json) {
  const ordered_json verdict = merge_reports(report_paths);
  PAGEPOOL_TRY(print_text(is_json ? format_json(verdict) : format_verdict(verdict)));
  return verdict.at("passed").get<bool>() ? ExitCode::kSuccess : ExitCode::kError;
}

Result<std::vector<std::string>> run_with_progress(const SoakOptions& options) {
  ProgressLine progress;
  return run_soak(options, [&progress](const std::string& text) { progress.show_text(text); });
}

}  // namespace

CommandAction define_fleet_soak_command(CLI::App& command) {
  auto options = std::make_shared<SoakOptions>(SoakOptions{.output_directory = "pagepool-soak"});
  auto is_json = std::make_shared<bool>();
  add_hosts_option(command, options->hosts_path);
  add_text_option(command, "--output-dir", options->output_directory,
                  "New directory for each host's report and log");
  add_json_flag(command, *is_json);
  add_text_list_option(command, "bench_options", options->bench_arguments,
                       "After --, options for each `pagepool bench`, such as --duration 1h");
  return [=]() -> Result<ExitCode> {
    PAGEPOOL_ASSIGN(const std::vector<std::string> report_paths, run_with_progress(*options));
    return print_verdict(report_paths, *is_json);
  };
}

CommandAction define_fleet_verdict_command(CLI::App& command) {
  auto report_paths = std::make_shared<std::vector<std::string>>();
  auto is_json = std::make_shared<bool>();
  require_option(
      add_text_list_option(command, "reports", *report_paths,
                           "Files from `pagepool bench --report` or `pagepool fleet soak`"));
  add_json_flag(command, *is_json);
  return [=] { return print_verdict(*report_paths, *is_json); };
}

}  // namespace pagepool
