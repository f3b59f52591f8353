#pragma once

#include <CLI/CLI.hpp>

#include "cli/options.h"
#include "client/control.h"

namespace pagepool {

// Adds the positional argument, which is a size or "max".
inline CLI::Option* add_target_option(CLI::App& command, ResizeArguments& arguments,
                                      const std::string& description) {
  const auto replace_keyword = [&arguments](const std::string& text) {
    arguments.is_largest = CLI::detail::to_lower(text) == "max";
    return arguments.is_largest ? "0" : text;
  };
  return add_size_option(command, "size", arguments.target_bytes,
                         description + ", or max for the largest that fits")
      ->transform(replace_keyword);
}

// Adds the options that `resize` and `fleet resize` share.
inline void add_resize_options(CLI::App& command, const std::string& timeout_name,
                               ResizeArguments& arguments) {
  add_duration_option(
      command, timeout_name, arguments.timeout,
      "Roll back after this time; by default it follows from the estimated duration");
  add_text_option(command, "--request-id", arguments.request_id,
                  "A repeated id returns the outcome of the first request");
  add_flag(command, "--dry-run", arguments.is_dry_run, "Check and estimate, but change nothing");
  add_flag(command, "--no-wait", arguments.is_asynchronous, "Return once the resize has started");
}

}  // namespace pagepool
