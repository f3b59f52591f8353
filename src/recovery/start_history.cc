#include "recovery/start_history.h"

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "storage/mirrored_record.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

static_assert(sizeof(StartHistory) == 4032, "use another RecordKind");

// Omits the starts after `start_epoch`, which remain if a rollback has skipped this file.
StartHistory read_start_history(const DataPaths& paths, std::uint64_t start_epoch) {
  const Result<File> file = File::open_path(paths.get_starts_path(), O_RDONLY | O_DIRECT);
  if (!file) return {};
  StartHistory history = MirroredRecord(*file, RecordKind::kStartHistory)
                             .read_value<StartHistory>()
                             .value_or(StartHistory{});
  while (history.back().start_epoch > start_epoch) {
    std::shift_right(history.begin(), history.end(), 1);
    history.front() = {};
  }
  return history;
}

void write_start_history(const DataPaths& paths, const StartHistory& history) {
  const Status status = run_with_reserve(paths, [&]() -> Status {
    PAGEPOOL_ASSIGN(const File file,
                    File::open_path(paths.get_starts_path(), O_RDWR | O_CREAT | O_DIRECT));
    PAGEPOOL_TRY(file.set_size(MirroredRecord::kSizeBytes));
    return MirroredRecord(file, RecordKind::kStartHistory).write_value(history);
  });
  if (status) return;
  log_warning("{}; an idle library handle may miss a rollback of '{}'", status.error().message,
              paths.data_directory);
  // An outdated file would look like a rollback.
  std::ignore = remove_file(paths.get_starts_path());
}

// Once `start_epoch` has passed that of `start`, other batches may follow its own.
void update_log_end(StartRecord& start, std::uint64_t start_epoch, Lsn end_lsn,
                    std::uint32_t checksum) {
  if (start.start_epoch == 0 || start.recovered_lsn == end_lsn) return;
  if (start.recovered_lsn == 0 || start.recovered_lsn > end_lsn ||
      start.start_epoch == start_epoch) {
    start.recovered_lsn = end_lsn;
    start.recovered_checksum = checksum;
  }
}

}  // namespace

void persist_log_end(const DataPaths& paths, std::uint64_t start_epoch, const LogScan& log) {
  StartHistory history = read_start_history(paths, start_epoch);
  const Lsn previous_lsn = history.back().recovered_lsn;
  update_log_end(history.back(), start_epoch, log.end_lsn,
                 log.batches.empty() ? 0 : log.batches.back().checksum);
  if (history.back().recovered_lsn != previous_lsn) write_start_history(paths, history);
}

void persist_start(const DataPaths& paths, const SharedState& shared,
                   std::span<const ControlHeader* const> stopped_headers) {
  const InstanceConfig& config = shared.get_config();
  const LogState& log = shared.header->log;
  StartHistory history = read_start_history(paths, config.start_epoch - 1);
  update_log_end(history.back(), config.start_epoch - 1, log.recovered_lsn,
                 log.published_header_checksum);
  for (const ControlHeader* header : stopped_headers) {
    for (StartRecord& start : history) {
      if (start.start_epoch != header->config.start_epoch ||
          start.control_segment != header->config.control_segment) {
        continue;
      }
      start.published_lsn = header->log.published_lsn.load();
      start.discarded_lsn = header->deferred.discarded_lsn.load();
    }
  }
  std::shift_left(history.begin(), history.end(), 1);
  history.back() = {config.start_epoch, config.control_segment};
  write_start_history(paths, history);
  shared.header->takeover.start_history = history;
}

}  // namespace pagepool
