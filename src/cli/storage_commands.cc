// The subcommands that work on the files of an instance.

#include <memory>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "bench/interrupt.h"
#include "cli/backup_pacer.h"
#include "cli/command_table.h"
#include "cli/options.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "client/control.h"
#include "offline/backup.h"
#include "offline/offline_reader.h"
#include "offline/restore.h"
#include "offline/salvage.h"
#include "offline/volume_adoption.h"
#include "offline/volume_export.h"
#include "platform/state_directory.h"
#include "storage/manifest.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kProgressBarWidth = 30;

// Runs `operation` with an observer that draws a progress bar and prints each damaged page
// and note.
template <typename Operation>
auto run_with_progress(Operation operation) {
  std::optional<ProgressLine> progress(std::in_place);
  return operation(VolumeObserver{
      .report_progress =
          [&](std::uint64_t completed_bytes, std::uint64_t total_bytes) {
            const std::uint64_t percent = 100 * completed_bytes / total_bytes;
            progress->show_text(
                fmt::format("[{:<{}}] {:3}% {} of {}",
                            std::string(kProgressBarWidth * percent / 100, '#'), kProgressBarWidth,
                            percent, format_size(completed_bytes), format_size(total_bytes)));
          },
      .report_damaged_page =
          [&](std::string_view volume_name, std::uint32_t page_number) {
            progress.emplace();  // Erases the bar.
            fmt::print("damaged page {}:{}\n", volume_name, page_number);
          },
      .report_note =
          [&](std::string_view text) {
            progress.emplace();
            std::ignore = print_text(escape_control_characters(text) + "\n");
          }});
}

template <typename Options>
Result<ExitCode> run_volume_operation(Result<VolumeSummary> (*operation)(const Options&,
                                                                         const VolumeObserver&),
                                      const Options& options, std::string_view past_participle,
                                      bool allow_damaged_pages = false) {
  PAGEPOOL_ASSIGN(const VolumeSummary summary,
                  run_with_progress(std::bind_front(operation, options)));
  PAGEPOOL_TRY(print_text(fmt::format(
      "{} volume_count={} page_count={} damaged_page_count={} lsn={}\n", past_participle,
      summary.volume_count, summary.page_count, summary.damaged_page_count, summary.lsn)));
  if (summary.damaged_page_count == 0 || allow_damaged_pages) return ExitCode::kSuccess;
  return make_error(
      ErrorCode::kCorruption,
      "found damaged pages; write each one in full to repair it, or restore a backup");
}

void add_directory_options(CLI::App& command, DataPaths& paths, const std::string& description) {
  require_option(add_text_option(command, "--data-dir", paths.data_directory, description));
  add_text_option(command, "--wal-dir", paths.log_directory,
                  "Directory of the log, if it was moved after the last start");
}

void add_stale_member_flag(CLI::App& command, bool& allow_stale_pages) {
  add_flag(command, "--allow-stale-pages", allow_stale_pages,
           "Accept a member of a group that may lack acknowledged writes, such as a stopped one");
}

Result<ServerStatus> query_server_status(const ClientOptions& client) {
  PAGEPOOL_ASSIGN(const auto reply, run_control_command(client, {"POOL.STATUS"}));
  const auto get_text = [](const nlohmann::ordered_json& object, const char* key) {
    const auto value = object.find(key);
    return value == object.end() || value->is_null() ? "" : value->get<std::string>();
  };
  ServerStatus status{.identity = {reply.at("instance_id"), reply.at("start_epoch")},
                      .data_directory = reply.at("data_directory"),
                      .durable_lsn = reply.at("durable_lsn"),
                      .file_error = get_text(reply, "file_error"),
                      .write_error = get_text(reply, "write_error")};
  if (reply.contains("start_token"))
    status.identity.start_token = reply.at("start_token").get<StartToken>();
  const auto group = reply.find("replication");
  if (group == reply.end() || group->is_null()) return status;
  status.waiting_for = get_text(*group, "waiting_for");
  if (group->at("role") == "primary") {
    status.confirmed_age = Duration::zero();
  } else if (const auto age = group->find("confirmed_age_ms");
             age != group->end() && !age->is_null()) {
    status.confirmed_age = std::chrono::milliseconds(age->get<std::int64_t>());
  }
  return status;
}

// Makes the server that `client` addresses the source of the backup.
Status select_server(const ClientOptions& client, BackupOptions& options) {
  Result<ServerStatus> reply = query_server_status(client);
  if (!reply) reply.error().message += "; to back up a stopped server, pass --data-dir";
  PAGEPOOL_ASSIGN(const ServerStatus status, std::move(reply));
  PAGEPOOL_TRY(status.check_files());
  options.data_directory = status.data_directory;
  options.server = status.identity;
  if (const Result<Manifest> manifest = read_manifest({options.data_directory}); !manifest) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot read the server's data directory '{}': {}; run the backup on the "
                      "server's host as the server's user",
                      options.data_directory, manifest.error().message);
  }
  return {};
}

}  // namespace

CommandAction define_verify_command(CLI::App& command) {
  auto paths = std::make_shared<DataPaths>();
  add_directory_options(command, *paths, "Data directory of a stopped server, or a backup");
  return [=] {
    normalize_directories(*paths);
    return run_volume_operation(verify_pages, *paths, "verified");
  };
}

CommandAction define_backup_command(CLI::App& command) {
  auto options = std::make_shared<BackupOptions>();
  auto client = std::make_shared<ClientOptions>();
  require_option(add_text_option(command, "directory", options->backup_directory,
                                 "New or empty directory for the backup"));
  add_text_option(command, "--data-dir", options->data_directory,
                  "Data directory of a running or stopped server; by default that of --server");
  add_size_option(command, "--max-rate", options->max_bytes_per_second,
                  "Bytes per second to read from the volume files; 0 for no limit");
  add_flag(command, "--for-downgrade", options->uses_format_1,
           "Write format version 1, which every release can restore");
  add_stale_member_flag(command, options->allow_stale_pages);
  add_client_options(command, *client);
  return [=]() -> Result<ExitCode> {
    if (options->data_directory.empty()) PAGEPOOL_TRY(select_server(*client, *options));
    if (!options->server)
      client->address = {.path = DataPaths{options->data_directory}.get_socket_path()};
    options->query_status = std::bind_front(query_server_status, *client);
    options->request_pause = [pacer = std::make_shared<BackupPacer>(*client)](Duration busy_time) {
      return pacer->request_pause(busy_time);
    };
    bench::install_interrupt_handler();
    options->check_interrupt = bench::check_interrupt;
    return run_volume_operation(create_backup, *options, "backed up");
  };
}

CommandAction define_restore_command(CLI::App& command) {
  auto options = std::make_shared<RestoreOptions>();
  require_option(add_text_option(command, "directory", options->backup_directory, "The backup"));
  require_option(add_text_option(command, "--data-dir", options->paths.data_directory,
                                 "New or empty data directory"));
  add_text_option(command, "--wal-dir", options->paths.log_directory,
                  "Directory of the log; by default the data directory. The later writes in a log "
                  "that is still there are applied");
  add_size_option(command, "--wal-size", options->log_size_bytes,
                  "Size of the new log; by default that of the instance backed up");
  add_text_option(command, "--witness-file", options->paths.witness_path,
                  "Witness file of the instance, which is updated");
  add_text_option(command, "--state-dir", options->paths.state_directory,
                  "Directory of the host witness; by default that of the instance backed up");
  add_flag(command, "--allow-damaged-pages", options->allow_damaged_pages,
           "Continue if a page is damaged; reading it fails until it is rewritten");
  add_flag(command, "--allow-stale-pages", options->allow_stale_pages,
           "Continue if that log is missing, or lacks some of the writes after the backup");
  return [=]() -> Result<ExitCode> {
    if (const DataPaths& paths = options->paths; !paths.state_directory.empty()) {
      const Status status = check_state_directory(paths.state_directory, paths.data_directory);
      if (!status) return report_usage_error(escape_control_characters(status.error().message));
    }
    normalize_directories(options->paths);
    return run_volume_operation(restore_backup, *options, "restored", options->allow_damaged_pages);
  };
}

CommandAction define_salvage_command(CLI::App& command) {
  auto options = std::make_shared<SalvageOptions>();
  require_option(add_text_option(command, "--data-dir", options->paths.data_directory,
                                 "Data directory of a stopped server"));
  add_text_option(command, "--wal-dir", options->paths.log_directory,
                  "Directory of the new log; by default that of the lost one");
  add_size_option(command, "--wal-size", options->log_size_bytes,
                  "Size of the new log; by default that of the lost one");
  add_text_option(command, "--witness-file", options->paths.witness_path,
                  "Witness file of the instance, which shows how much is lost");
  add_flag(command, "--dry-run", options->is_dry_run,
           "Print what may be missing and change nothing");
  add_flag(command, "--allow-damaged-pages", options->allow_damaged_pages,
           "Continue if a page fails its checksum; reading it fails until it is rewritten");
  add_flag(
      command, "--keep-unverified-pages", options->keep_unverified_pages,
      "Continue if a page fails its checksum, and serve its bytes, which may be stale or torn");
  return [=] {
    normalize_directories(options->paths);
    return run_volume_operation(salvage_instance, *options,
                                options->is_dry_run ? "examined" : "salvaged",
                                options->allow_damaged_pages || options->is_dry_run);
  };
}

CommandAction define_volume_adopt_command(CLI::App& command) {
  auto options = std::make_shared<AdoptionOptions>();
  require_option(add_text_option(command, "name", options->volume_name, "Name of the new volume"));
  require_option(
      add_text_option(command, "file", options->input_path,
                      "File to move into the data directory; no program may have it open"));
  add_directory_options(command, options->paths, "Data directory of a stopped server");
  add_flag(command, "--pad", options->allow_padding, "Fill a partial last page with zeros");
  return [=]() -> Result<ExitCode> {
    normalize_directories(options->paths);
    PAGEPOOL_TRY(run_with_progress(std::bind_front(adopt_volume, *options)));
    PAGEPOOL_TRY(print_text(fmt::format("adopted volume {}\n", options->volume_name)));
    return ExitCode::kSuccess;
  };
}

CommandAction define_volume_export_command(CLI::App& command) {
  auto options = std::make_shared<ExportOptions>();
  require_option(add_text_option(command, "name", options->volume_name, "Name of the volume"));
  require_option(add_text_option(command, "file", options->output_path, "File to create"));
  add_directory_options(command, options->paths, "Data directory of a stopped server, or a backup");
  add_size_option(command, "--size", options->size_bytes,
                  "Size of the file, to omit the zeros that 'volume adopt --pad' appended");
  add_flag(command, "--allow-damaged-pages", options->allow_damaged_pages,
           "Continue if a page is damaged, and write zeros for it");
  add_stale_member_flag(command, options->allow_stale_pages);
  return [=] {
    normalize_directories(options->paths);
    bench::install_interrupt_handler();
    options->check_interrupt = bench::check_interrupt;
    return run_volume_operation(export_volume, *options, "exported", options->allow_damaged_pages);
  };
}

}  // namespace pagepool
