#pragma once

#include <functional>
#include <string>

#include "base/result.h"

// NOLINTNEXTLINE(readability-identifier-naming): CLI11's namespace.
namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace pagepool {

enum class ExitCode { kSuccess = 0, kError = 1, kUsage = 2, kRefused = 3 };

// Prints `message` to stderr and returns ExitCode::kUsage.
ExitCode report_usage_error(const std::string& message);

// Runs a subcommand after its arguments have been parsed. An error is printed to stderr and gives
// ExitCode::kRefused if its code is kBusy, otherwise ExitCode::kError.
using CommandAction = std::function<Result<ExitCode>()>;

// Adds a subcommand's options to `command` and returns its action. The option values outlive the
// call, so they belong in a std::shared_ptr that the action captures.
using CommandDefinition = CommandAction(CLI::App& command);

}  // namespace pagepool
