#include "recovery/start_history.h"

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "storage/mirrored_record.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

// The payload of one mirrored record. Unused elements come last.
using StartBlock = std::array<StartRecord, 84>;

static_assert(sizeof(StartBlock) == 4032, "use another RecordKind");

// Omits the starts after `start_epoch`, which remain if a rollback has skipped this file.
std::vector<StartRecord> read_start_history(const DataPaths& paths, std::uint64_t start_epoch) {
  const Result<File> file = File::open_path(paths.get_starts_path(), O_RDONLY | O_DIRECT);
  const std::uint64_t size_bytes = file ? file->get_size().value_or(0) : 0;
  std::vector<StartRecord> history;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += MirroredRecord::kSizeBytes) {
    const MirroredRecord record(*file, RecordKind::kStartHistory, offset);
    for (const StartRecord& start : record.read_value<StartBlock>().value_or(StartBlock{})) {
      const std::uint64_t previous_epoch = history.empty() ? 0 : history.back().start_epoch;
      if (start.start_epoch > previous_epoch && start.start_epoch <= start_epoch)
        history.push_back(start);
    }
  }
  return history;
}

Status write_changed_blocks(const DataPaths& paths, std::span<const StartRecord> history) {
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(paths.get_starts_path(), O_RDWR | O_CREAT | O_DIRECT));
  PAGEPOOL_TRY(file.set_size(divide_rounding_up(history.size(), StartBlock().size()) *
                             MirroredRecord::kSizeBytes));
  for (std::uint64_t offset = 0; !history.empty(); offset += MirroredRecord::kSizeBytes) {
    StartBlock block{};
    const std::size_t count = std::min(history.size(), block.size());
    std::ranges::copy(history.first(count), block.begin());
    history = history.subspan(count);
    const MirroredRecord record(file, RecordKind::kStartHistory, offset);
    bool needs_repair = false;
    if (record.read_value<StartBlock>(&needs_repair).value_or(StartBlock{}) != block ||
        needs_repair)
      PAGEPOOL_TRY(record.write_value(block));
  }
  return {};
}

void write_start_history(const DataPaths& paths, std::span<const StartRecord> history) {
  const Status status =
      run_with_reserve(paths, [&] { return write_changed_blocks(paths, history); });
  if (status) return;
  log_warning("{}; an idle library handle may miss a rollback of '{}'", status.error().message,
              paths.data_directory);
  // An outdated file would look like a rollback.
  std::ignore = remove_file(paths.get_starts_path());
}

// Once `start_epoch` has passed that of `start`, other batches may follow its own.
void update_log_end(StartRecord& start, std::uint64_t start_epoch, Lsn end_lsn,
                    std::uint32_t checksum) {
  if (start.recovered_lsn == end_lsn) return;
  if (start.recovered_lsn == 0 || start.recovered_lsn > end_lsn ||
      start.start_epoch == start_epoch) {
    start.recovered_lsn = end_lsn;
    start.recovered_checksum = checksum;
  }
}

}  // namespace

void persist_log_end(const DataPaths& paths, std::uint64_t start_epoch, const LogScan& log) {
  std::vector<StartRecord> history = read_start_history(paths, start_epoch);
  if (history.empty()) return;
  const Lsn previous_lsn = history.back().recovered_lsn;
  if (log.uncommitted_batches.empty()) {
    update_log_end(history.back(), start_epoch, log.end_lsn,
                   log.batches.empty() ? 0 : log.batches.back().checksum);
  } else {
    update_log_end(history.back(), start_epoch, log.uncommitted_batches.back().header.next_lsn,
                   /*checksum=*/0);
  }
  if (history.back().recovered_lsn != previous_lsn) write_start_history(paths, history);
}

std::vector<StartRecord> load_previous_starts(const DataPaths& paths, std::uint64_t start_epoch,
                                              std::span<const StoppedPool> pools) {
  std::vector<StartRecord> history = read_start_history(paths, start_epoch - 1);
  const auto is_current = [&](std::span<const StartRecord> starts) {
    return !starts.empty() && starts.back().start_epoch == start_epoch - 1;
  };
  if (is_current(history) || pools.empty()) return history;
  // The file was removed, or replaced by an older copy.
  const std::span<const StartRecord> mapped_history = pools.front().get_start_records();
  if (is_current(mapped_history)) history.assign(mapped_history.begin(), mapped_history.end());
  return history;
}

void persist_start(const DataPaths& paths, const SharedState& shared,
                   std::span<const StoppedPool> pools) {
  const LogState& log = shared.header->log;
  const auto previous_starts = shared.start_records.first(shared.start_records.size() - 1);
  if (!previous_starts.empty()) {
    // Without a checksum, no client takes the batches of an uncommitted tail for committed.
    update_log_end(previous_starts.back(), shared.get_config().start_epoch - 1, log.recovered_lsn,
                   log.has_uncommitted_tail() ? 0 : std::uint32_t{log.published_header_checksum});
  }
  for (const StoppedPool& pool : pools) {
    const std::span<const StartRecord> mapped_history = pool.get_start_records();
    if (mapped_history.empty()) continue;
    for (StartRecord& start : previous_starts) {
      if (start.start_epoch == mapped_history.back().start_epoch &&
          start.control_segment == mapped_history.back().control_segment) {
        pool.complete_start_record(start);
      }
    }
  }
  write_start_history(paths, shared.start_records);
}

void persist_stop(const DataPaths& paths, const SharedState& shared) {
  std::vector<StartRecord> history(shared.start_records.begin(), shared.start_records.end());
  history.back().published_lsn = shared.header->log.published_lsn.load();
  history.back().discarded_lsn = shared.header->deferred.discarded_lsn.load();
  write_start_history(paths, history);
}

}  // namespace pagepool
