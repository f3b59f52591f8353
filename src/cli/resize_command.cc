#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/resize_options.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

struct ResizeCommandOptions {
  ClientOptions client;
  ResizeArguments arguments;
  const CLI::Option* size_option = nullptr;
  bool is_cancellation = false;
  bool is_json = false;
};

std::vector<std::string> make_command(const ResizeCommandOptions& options) {
  const ResizeArguments& arguments = options.arguments;
  if (!options.is_cancellation) return make_resize_command(arguments);
  if (arguments.request_id.empty()) return {"POOL.CANCEL"};
  return {"POOL.CANCEL", "ID", arguments.request_id};
}

std::string format_progress(const ordered_json& resize) {
  const auto format_member = [&resize](const char* name) {
    return format_field(name, resize.at(name));
  };
  std::string text = fmt::format("resizing to {}: {} {}% ({} elapsed)",
                                 format_member("target_bytes"), format_member("phase"),
                                 format_member("progress_percent"), format_member("elapsed_ms"));
  if (resize.at("activity") != "") text += ", " + format_member("activity");
  if (!resize.at("waiting_pids").empty())
    text += ", waiting for pids " + format_member("waiting_pids");
  return text;
}

std::string format_outcome(const ordered_json& reply) {
  std::string text = format_field("message", reply.at("message")) + '\n';
  for (const auto& [name, label] : {std::pair{"phase_ms", "phases"},
                                    {"estimated_duration_ms", "estimated duration"},
                                    {"timeout_ms", "timeout"},
                                    {"required_memory_bytes", "required memory"}}) {
    if (reply.contains(name) && !reply.at(name).empty()) {
      text += fmt::format("{}: {}\n", label, format_field(name, reply.at(name)));
    }
  }
  return text;
}

Result<ordered_json> run_with_progress(const ResizeCommandOptions& options) {
  ProgressLine progress;
  const auto show_progress = [&progress](const ordered_json& status) {
    const ordered_json& resize = status.at("resize");
    if (!resize.is_null()) progress.show_text(format_progress(resize));
    return true;
  };
  return run_long_command(options.client, make_command(options), std::chrono::milliseconds(200),
                          show_progress);
}

Result<ExitCode> run_resize_command(const ResizeCommandOptions& options) {
  if (options.size_option->empty() != options.is_cancellation) {
    return report_usage_error("resize requires either a size or --cancel");
  }
  const ResizeArguments& arguments = options.arguments;
  if (options.is_cancellation && (arguments.is_dry_run || arguments.expected_generation)) {
    return report_usage_error("--cancel excludes --dry-run and --if-generation");
  }
  PAGEPOOL_ASSIGN(const ordered_json reply, run_with_progress(options));
  PAGEPOOL_TRY(print_text(options.is_json ? format_json(reply) : format_outcome(reply)));
  return ExitCode::kSuccess;
}

}  // namespace

CommandAction define_resize_command(CLI::App& command) {
  auto options = std::make_shared<ResizeCommandOptions>();
  options->size_option = add_target_option(
      command, options->arguments, "New size of the pool, rounded down to a multiple of 64 MiB");
  add_resize_options(command, "--timeout", options->arguments);
  add_count_option(command, "--if-generation", options->arguments.expected_generation,
                   "Refuse unless this is the committed generation");
  add_flag(command, "--cancel", options->is_cancellation, "Roll back the resize in progress");
  add_json_flag(command, options->is_json);
  add_client_options(command, options->client);
  return [options] { return run_resize_command(*options); };
}

}  // namespace pagepool
