// The subcommands that send one control command to one server.

#include <algorithm>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/options.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "client/control.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

constexpr Duration kPollInterval = std::chrono::milliseconds(500);

CommandAction define_query(CLI::App& command, const std::string& command_name,
                           std::string (*format_text)(const ordered_json&)) {
  auto client = std::make_shared<ClientOptions>();
  auto view = std::make_shared<ViewOptions>();
  add_view_options(command, *view);
  add_client_options(command, *client);
  return [=]() -> Result<ExitCode> {
    PAGEPOOL_TRY(print_view(*view, [&]() -> Result<std::string> {
      PAGEPOOL_ASSIGN(const ordered_json reply, run_control_command(*client, {command_name}));
      return view->is_json ? format_json(reply) : format_text(reply);
    }));
    return ExitCode::kSuccess;
  };
}

// The log exceeds a terminal's height, so the newest entries and the summary come last.
std::string format_slow_log(const ordered_json& entries) {
  if (entries.empty()) return "no slow requests\n";
  std::map<std::string, std::vector<double>> durations_ms_by_cause;
  for (const ordered_json& entry : entries) {
    durations_ms_by_cause[entry.at("waited_for").get<std::string>()].push_back(
        entry.at("duration_ms").get<double>());
  }
  ordered_json summary = ordered_json::array();
  for (const auto& [cause, durations_ms] : durations_ms_by_cause) {
    summary.push_back({{"waited_for", cause},
                       {"entry_count", durations_ms.size()},
                       {"max_duration_ms", std::ranges::max(durations_ms)}});
  }
  return format_table(ordered_json::array_t(entries.rbegin(), entries.rend())) + '\n' +
         format_table(summary);
}

struct Update {
  std::vector<std::string> arguments;
  std::string confirmation;
  const char* progress_field = nullptr;  // The status field to show while the command runs.
};

CommandAction define_update(CLI::App& command, const std::function<Update()>& make_update) {
  auto client = std::make_shared<ClientOptions>();
  add_client_options(command, *client);
  return [=]() -> Result<ExitCode> {
    const Update update = make_update();
    {
      ProgressLine progress;
      const auto show_progress = [&, field = update.progress_field](const ordered_json& status) {
        if (field != nullptr) {
          progress.show_text(fmt::format("{}: {}", field, format_field(field, status.at(field))));
        }
        return true;
      };
      PAGEPOOL_TRY(run_long_command(*client, update.arguments, kPollInterval, show_progress));
    }
    PAGEPOOL_TRY(print_text(update.confirmation + '\n'));
    return ExitCode::kSuccess;
  };
}

std::shared_ptr<std::string> add_name_argument(CLI::App& command, const std::string& name,
                                               const std::string& description) {
  auto value = std::make_shared<std::string>();
  require_option(add_text_option(command, name, *value, description));
  return value;
}

CommandAction define_volume_size_update(CLI::App& command, const std::string& command_name,
                                        const std::string& past_participle) {
  auto name = add_name_argument(command, "name", "Name of the volume");
  auto size_bytes = std::make_shared<std::uint64_t>();
  require_option(add_size_option(command, "size", *size_bytes, "Size of the volume, such as 4GiB"));
  return define_update(command, [=] {
    return Update{
        {command_name, *name, std::to_string(*size_bytes)},
        fmt::format("{} volume {}: {}", past_participle, *name, format_size(*size_bytes))};
  });
}

}  // namespace

CommandAction define_status_command(CLI::App& command) {
  return define_query(command, "POOL.STATUS", format_record);
}

CommandAction define_processes_command(CLI::App& command) {
  return define_query(command, "POOL.PROCESSES", format_table);
}

CommandAction define_history_command(CLI::App& command) {
  return define_query(command, "POOL.HISTORY", [](const ordered_json& entries) {
    return format_columns(entries, {"unix_time_ms", "type", "outcome", "reason_code", "pid", "role",
                                    "duration_ms", "request_id", "message"});
  });
}

CommandAction define_slowlog_command(CLI::App& command) {
  return define_query(command, "POOL.SLOWLOG", format_slow_log);
}

CommandAction define_workers_command(CLI::App& command) {
  auto worker_count = std::make_shared<std::uint64_t>();
  require_option(add_count_option(command, "count", *worker_count, "Number of worker processes"));
  return define_update(command, [=] {
    return Update{{"POOL.WORKERS", std::to_string(*worker_count)},
                  fmt::format("set the worker count to {}", *worker_count),
                  "process_count"};
  });
}

CommandAction define_checkpoint_command(CLI::App& command) {
  return define_update(command, [] {
    return Update{{"POOL.CHECKPOINT"}, "completed the checkpoint", "dirty_bytes"};
  });
}

CommandAction define_promote_command(CLI::App& command) {
  auto client = std::make_shared<ClientOptions>();
  auto is_forced = std::make_shared<bool>();
  add_flag(command, "--force", *is_forced,
           "Serve without the members that do not answer, and lose the writes that only they have");
  add_client_options(command, *client);
  return [=]() -> Result<ExitCode> {
    std::vector<std::string> arguments = {"POOL.PROMOTE"};
    if (*is_forced) arguments.emplace_back("FORCE");
    PAGEPOOL_ASSIGN(const ordered_json reply, run_long_command(*client, arguments, kPollInterval));
    PAGEPOOL_TRY(print_text(reply.get<std::string>() + '\n'));
    return ExitCode::kSuccess;
  };
}

CommandAction define_restart_command(CLI::App& command) {
  auto client = std::make_shared<ClientOptions>();
  auto is_json = std::make_shared<bool>();
  add_json_flag(command, *is_json);
  add_client_options(command, *client);
  return [=]() -> Result<ExitCode> {
    PAGEPOOL_ASSIGN(const ordered_json outcome, restart_server(*client));
    PAGEPOOL_TRY(print_text(*is_json ? format_json(outcome) : format_record(outcome)));
    return ExitCode::kSuccess;
  };
}

CommandAction define_volume_list_command(CLI::App& command) {
  return define_query(command, "VOLUME.LIST", format_table);
}

CommandAction define_volume_create_command(CLI::App& command) {
  return define_volume_size_update(command, "VOLUME.CREATE", "created");
}

CommandAction define_volume_resize_command(CLI::App& command) {
  return define_volume_size_update(command, "VOLUME.RESIZE", "resized");
}

CommandAction define_volume_rename_command(CLI::App& command) {
  auto name = add_name_argument(command, "name", "Current name of the volume");
  auto new_name = add_name_argument(command, "new_name", "New name of the volume");
  return define_update(command, [=] {
    return Update{{"VOLUME.RENAME", *name, *new_name},
                  fmt::format("renamed volume {} to {}", *name, *new_name)};
  });
}

CommandAction define_volume_delete_command(CLI::App& command) {
  auto name = add_name_argument(command, "name", "Name of the volume");
  return define_update(command, [=] {
    return Update{{"VOLUME.DELETE", *name}, fmt::format("deleted volume {}", *name)};
  });
}

}  // namespace pagepool
