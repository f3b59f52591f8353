#include "cli/output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "base/log.h"
#include "cli/options.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;
using Row = std::vector<std::string>;

// A formatted value has its own unit.
std::string remove_unit_suffix(std::string_view name) {
  if (name.ends_with("_ms")) name.remove_suffix(3);
  if (name.starts_with("unix_")) name.remove_prefix(5);
  if (name.ends_with("_bytes")) name.remove_suffix(6);
  return escape_control_characters(name);
}

std::string format_number(std::string_view name, const ordered_json& value) {
  if (name.ends_with("_bytes")) return format_size(value.get<std::uint64_t>());
  if (name.ends_with("unix_time_ms")) {
    const std::time_t seconds = value.get<std::int64_t>() / 1000;
    std::tm calendar_time{};
    std::array<char, 32> text{};
    std::strftime(text.data(), text.size(), "%FT%TZ", ::gmtime_r(&seconds, &calendar_time));
    return text.data();
  }
  if (name.ends_with("_ms")) return format_duration(from_seconds(value.get<double>() / 1000));
  return value.is_number_float() ? fmt::format("{}", std::round(value.get<double>() * 1e4) / 1e4)
                                 : value.dump();
}

std::string align_columns(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(row.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      text += index + 1 == row.size() ? row[index] + '\n'
                                      : fmt::format("{:{}}  ", row[index], widths[index]);
    }
  }
  return text;
}

void collect_fields(const std::string& name, const ordered_json& value, std::vector<Row>& fields,
                    std::string& tables) {
  if (value.contains("message")) {  // It summarizes the other fields.
    fields.push_back({remove_unit_suffix(name), format_field("message", value.at("message"))});
  } else if (value.is_object()) {
    for (const auto& item : value.items()) {
      collect_fields(name.empty() ? item.key() : name + '.' + item.key(), item.value(), fields,
                     tables);
    }
  } else if (value.is_array() && !value.empty() && value.front().is_object()) {
    tables += fmt::format("\n{}\n{}", escape_control_characters(name), format_table(value));
  } else {
    fields.push_back({remove_unit_suffix(name), format_field(name, value)});
  }
}

}  // namespace

std::string format_field(std::string_view name, const ordered_json& value) {
  if (value.empty() || value == "") return "-";
  if (value.is_string()) return escape_control_characters(value.get<std::string>());
  if (value.is_number()) return format_number(name, value);
  if (value.is_boolean()) return value.dump();
  Row parts;
  for (const auto& item : value.items()) {
    const std::string_view unit_name =
        value.is_array() || name.ends_with("_ms") ? name : item.key();
    parts.push_back((value.is_array() ? "" : remove_unit_suffix(item.key()) + '=') +
                    format_field(unit_name, item.value()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_table(const ordered_json& rows) {
  Row names;
  for (const ordered_json& row : rows) {
    for (const auto& item : row.items()) {
      if (std::ranges::find(names, item.key()) == names.end()) names.push_back(item.key());
    }
  }
  // Sentences are too wide to precede another column.
  std::stable_partition(names.begin(), names.end(),
                        [](const std::string& name) { return name != "message"; });
  return format_columns(rows, names);
}

std::string format_columns(const ordered_json& rows, const std::vector<std::string>& names) {
  std::vector<Row> cells(rows.size() + 1);
  for (const std::string& name : names) {
    const auto has_field = [&name](const ordered_json& row) { return row.contains(name); };
    if (std::none_of(rows.begin(), rows.end(), has_field)) continue;
    cells.front().push_back(remove_unit_suffix(name));
    for (std::size_t index = 0; index < rows.size(); ++index) {
      cells[index + 1].push_back(format_field(name, rows.at(index).value(name, ordered_json())));
    }
  }
  return align_columns(cells);
}

std::string format_record(const ordered_json& record) {
  std::vector<Row> fields;
  std::string tables;
  collect_fields("", record, fields, tables);
  return align_columns(fields) + tables;
}

std::string format_json(const ordered_json& value) {
  return value.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + '\n';
}

Status print_text(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    return make_system_error(errno, "cannot write to stdout");
  }
  return {};
}

void add_view_options(CLI::App& command, ViewOptions& options) {
  add_json_flag(command, options.is_json);
  add_flag(command, "--watch", options.is_watching, "Repeat until interrupted");
  add_duration_option(command, "--interval", options.interval, "Time between repetitions");
}

Status print_view(const ViewOptions& options, const std::function<Result<std::string>()>& render) {
  if (!options.is_watching) {
    PAGEPOOL_ASSIGN(const std::string text, render());
    return print_text(text);
  }
  constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
  const std::string separator = ::isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
  while (true) {
    if (const Result<std::string> text = render()) {
      PAGEPOOL_TRY(print_text(options.is_json ? *text : separator + *text));
    } else {
      log_error("{}", text.error().message);
    }
    std::this_thread::sleep_for(options.interval);
  }
}

}  // namespace pagepool
