#include "offline/backup_completeness.h"

#include "platform/clock.h"
#include "storage/group_file.h"
#include "storage/term_history.h"

namespace pagepool {
namespace {

constexpr Duration kPrimaryConfirmationTimeout = std::chrono::seconds(5);
constexpr Duration kMemberPollInterval = std::chrono::milliseconds(20);

Failure make_stale_member_error(const DataPaths& paths, std::string_view reason) {
  return make_error(ErrorCode::kBusy,
                    "the group member in '{}' may lack acknowledged writes: {}; back up a running "
                    "member that is in sync, or pass --allow-stale-pages",
                    paths.data_directory, reason);
}

// Waits until the member's log has each write that its group acknowledged before the call.
Status wait_until_member_is_current(const BackupOptions& options, const BackupSource& source) {
  const TimePoint start_time = get_time();
  while (true) {
    // Before the query, so that a delayed reply can only understate it.
    const Duration elapsed = get_time() - start_time;
    const Result<ServerStatus> status = query_source_status(options, source);
    if (!status) return make_stale_member_error(source.paths, status.error().message);
    if (!status->waiting_for.empty())
      return make_stale_member_error(source.paths, "it is waiting for " + status->waiting_for);
    if (status->confirmed_age && *status->confirmed_age <= elapsed) return {};
    if (elapsed >= kPrimaryConfirmationTimeout) {
      return make_stale_member_error(
          source.paths, fmt::format("no primary confirmed within {} that it is in sync",
                                    format_duration(kPrimaryConfirmationTimeout)));
    }
    PAGEPOOL_TRY(options.check_interrupt());
    sleep_for(kMemberPollInterval);
  }
}

}  // namespace

Result<Lsn> find_required_lsn(const BackupOptions& options, const BackupSource& source) {
  if (!options.server && !source.start_token) {
    if (!options.allow_stale_pages) PAGEPOOL_TRY(check_stopped_instance_is_current(source.paths));
    return Lsn{0};
  }
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(source.paths));
  if (is_member && !options.allow_stale_pages)
    PAGEPOOL_TRY(wait_until_member_is_current(options, source));
  // With --data-dir, read access to the files suffices, and the server need not answer.
  const Result<ServerStatus> status = query_source_status(options, source);
  if (!status) return options.server ? Result<Lsn>(Failure(status.error())) : Lsn{0};
  PAGEPOOL_TRY(status->check_files());
  return status->durable_lsn;
}

Result<ServerStatus> query_source_status(const BackupOptions& options, const BackupSource& source) {
  PAGEPOOL_ASSIGN(ServerStatus status, options.query_status());
  if (status.identity.start_token == source.start_token &&
      status.identity.start_epoch == source.manifest.instance.start_epoch) {
    return status;
  }
  return make_restarted_source_error(source.paths);
}

Status check_stopped_instance_is_current(const DataPaths& paths) {
  PAGEPOOL_TRY(read_copy_lsn(paths));  // Its refusal has another remedy.
  PAGEPOOL_ASSIGN(const bool is_member, is_member_directory(paths));
  return is_member ? make_stale_member_error(paths, "it is not running") : Status();
}

}  // namespace pagepool
