#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/command.h"

namespace pagepool {

// Formats a JSON value on one line. The suffix of `name` selects the unit, as in "pool_bytes".
[[nodiscard]] std::string format_field(std::string_view name, const nlohmann::ordered_json& value);

// Formats an array of objects as a table with one column per field.
[[nodiscard]] std::string format_table(const nlohmann::ordered_json& rows);

// Like format_table(), with the columns in `names` that at least one row has.
[[nodiscard]] std::string format_columns(const nlohmann::ordered_json& rows,
                                         const std::vector<std::string>& names);

// Formats an object with one line per field, followed by a table for each array of objects.
[[nodiscard]] std::string format_record(const nlohmann::ordered_json& record);

// Returns one line of JSON.
[[nodiscard]] std::string format_json(const nlohmann::ordered_json& value);

// Writes to stdout and flushes it.
Status print_text(std::string_view text);

struct ViewOptions {
  bool is_json = false;
  bool is_watching = false;
  Duration interval = std::chrono::seconds(1);
};

// Adds --json, --watch and --interval.
void add_view_options(CLI::App& command, ViewOptions& options);

// Prints the result of `render` once, or with --watch until the process is interrupted. A watch
// prints errors and continues, so that it outlasts a restart of the server.
Status print_view(const ViewOptions& options, const std::function<Result<std::string>()>& render);

}  // namespace pagepool
