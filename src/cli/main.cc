#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>

#include "base/log.h"
#include "cli/command_table.h"

namespace pagepool {
namespace {

ExitCode report_error(const Error& error) {
  std::fprintf(stderr, "pagepool: %s\n", escape_control_characters(error.message).c_str());
  return error.code == ErrorCode::kBusy ? ExitCode::kRefused : ExitCode::kError;
}

ExitCode run_command_line(int argument_count, char** arguments) {
  CLI::App app("A durable page cache whose shared memory grows and shrinks under load.",
               "pagepool");
  app.set_version_flag("--version", "pagepool " PAGEPOOL_VERSION);
  // A minimum of 1 would report an unknown subcommand as a missing one, without naming it.
  app.require_subcommand(0, 1);
  CommandAction selected_action;
  for (const CommandEntry& entry : kCommandTable) {
    CLI::App* group = *entry.group == '\0' ? &app : app.get_subcommand(entry.group);
    CLI::App* command = group->add_subcommand(entry.name, entry.description);
    if (entry.define == nullptr) continue;
    command->callback([&, action = entry.define(*command)] { selected_action = action; });
  }
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kUsage;
  }
  if (!selected_action) {
    std::fputs(app.help().c_str(), stderr);
    return ExitCode::kUsage;
  }
  const Result<ExitCode> exit_code = selected_action();
  return exit_code ? *exit_code : report_error(exit_code.error());
}

}  // namespace

ExitCode report_usage_error(const std::string& message) {
  std::fprintf(stderr, "%s\nRun with --help for more information.\n", message.c_str());
  return ExitCode::kUsage;
}

}  // namespace pagepool

int main(int argument_count, char** arguments) {
  pagepool::set_log_descriptor(STDERR_FILENO);
  // The write then fails with EPIPE or EFBIG, which its caller reports.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    return static_cast<int>(pagepool::run_command_line(argument_count, arguments));
  } catch (const std::exception& exception) {
    // {fmt} throws when stdout is closed, and nlohmann/json when a reply has an unexpected type.
    return static_cast<int>(pagepool::report_error({.message = exception.what()}));
  }
}
