#include "history/history_keeper.h"

#include <algorithm>
#include <vector>

#include "base/failpoint.h"
#include "history/history_entry.h"
#include "storage/history_file.h"
#include "storage/manifest.h"

namespace pagepool {
namespace {

// The file holds the elements of the rings of requested resizes, kills and automatic resizes.
constexpr std::uint32_t kFirstKillRecordIndex = decltype(HistoryState::resizes)::kElementCount;
constexpr std::uint32_t kFirstAutomaticRecordIndex =
    kFirstKillRecordIndex + decltype(HistoryState::kills)::kElementCount;
constexpr std::uint32_t kRecordCount =
    kFirstAutomaticRecordIndex + decltype(HistoryState::automatic_resizes)::kElementCount;

// `records` are ordered by sequence number.
template <typename Ring>
void restore_ring(Ring& ring, std::uint32_t first_record_index,
                  std::vector<HistoryRecord> records) {
  std::erase_if(records, [&](const HistoryRecord& record) {
    return record.record_index != first_record_index + record.sequence_number % Ring::kElementCount;
  });
  for (const HistoryRecord& record : records) {
    // A record from an earlier turn of the ring remains where a write was lost.
    if (record.sequence_number + Ring::kElementCount <= records.back().sequence_number) continue;
    ring.store_element(record.sequence_number, parse_history_entry(record.text));
  }
  ring.persisted_count.store(records.empty() ? 0 : ring.get_count());
}

// Appends the entries from `first_position` on to `records`, and returns the ring's count.
template <typename Ring>
std::uint64_t collect_entries(const Ring& ring, std::uint64_t first_position,
                              std::uint32_t first_record_index,
                              std::vector<HistoryRecord>& records) {
  std::uint64_t position = std::max(first_position, ring.get_first_position());
  for (; const auto entry = ring.load_element(position); ++position) {
    const std::uint32_t index = first_record_index + position % Ring::kElementCount;
    records.push_back({index, position, std::string(entry->json.get_text())});
  }
  return position;
}

}  // namespace

Status record_last_commit(const DataPaths& paths, const PoolRecord& record) {
  if (record.request_id.get_text().empty()) return {};
  PAGEPOOL_ASSIGN(const auto stored_records,
                  load_history_file(paths.get_history_path(), kRecordCount));
  HistoryEntry last_entry;
  std::uint64_t position = 0;
  for (const HistoryRecord& stored : stored_records) {
    if (stored.record_index >= kFirstKillRecordIndex) continue;
    const HistoryEntry entry = parse_history_entry(stored.text);
    if (entry.request_id.get_text() == record.request_id.get_text()) return {};
    if (stored.sequence_number < position) continue;
    position = stored.sequence_number + 1;
    last_entry = entry;
  }
  const std::vector<HistoryRecord> records = {
      {static_cast<std::uint32_t>(position % kFirstKillRecordIndex), position,
       std::string(make_recovered_entry(record, last_entry).json.get_text())}};
  return write_history_records(paths.get_history_path(), records);
}

struct HistoryKeeper::LoadedFiles {
  std::vector<HistoryRecord> records;
  PoolRecord pool_record;
};

void HistoryKeeper::run_step() {
  if (is_loaded()) copy_kills();
  if (!task_) is_loaded() ? start_write() : start_load();
  if (!task_ || !task_->poll_success()) return;
  task_.reset();
  if (!is_loaded()) return finish_load();
  PAGEPOOL_FAILPOINT("coordinator.after_history_write");
  history_.resizes.persisted_count.store(written_resize_count_);
  history_.kills.persisted_count.store(written_kill_count_);
  history_.automatic_resizes.persisted_count.store(written_automatic_count_);
}

void HistoryKeeper::start_load() {
  loaded_files_ = std::make_shared<LoadedFiles>();
  task_.emplace("load the history", [files = loaded_files_, paths = paths_]() -> Status {
    PAGEPOOL_ASSIGN(files->records, load_history_file(paths.get_history_path(), kRecordCount));
    PAGEPOOL_ASSIGN(files->pool_record, read_pool_record(paths));
    std::ranges::sort(files->records, {}, &HistoryRecord::sequence_number);
    return {};
  });
}

void HistoryKeeper::finish_load() {
  const std::shared_ptr<LoadedFiles> files = std::move(loaded_files_);
  restore_ring(history_.resizes, 0, files->records);
  restore_ring(history_.kills, kFirstKillRecordIndex, files->records);
  restore_ring(history_.automatic_resizes, kFirstAutomaticRecordIndex, files->records);
  history_.loaded_kill_count.store(history_.kills.get_count());
  const RequestId request_id(files->pool_record.request_id.get_text());
  if (!request_id.get_text().empty() && !find_request(request_id)) {
    history_.resizes.append_element(
        make_recovered_entry(files->pool_record, find_last_outcome(history_)));
  }
  PAGEPOOL_FAILPOINT("coordinator.during_history_load");
  history_.is_loaded.store(true);
}

void HistoryKeeper::copy_kills() {
  for (std::uint64_t position = history_.kills.get_count() - history_.loaded_kill_count.load();
       position < state_.kills.get_count(); ++position) {
    const std::optional<KillRecord> kill = state_.kills.load_element(position);
    history_.kills.append_element(kill ? make_kill_entry(*kill) : HistoryEntry{});
  }
}

void HistoryKeeper::start_write() {
  std::vector<HistoryRecord> records;
  written_resize_count_ =
      collect_entries(history_.resizes, history_.resizes.persisted_count.load(), 0, records);
  written_kill_count_ = collect_entries(history_.kills, history_.kills.persisted_count.load(),
                                        kFirstKillRecordIndex, records);
  written_automatic_count_ =
      collect_entries(history_.automatic_resizes, history_.automatic_resizes.persisted_count.load(),
                      kFirstAutomaticRecordIndex, records);
  if (records.empty()) return;
  task_.emplace("write the history", [path = paths_.get_history_path(), records] {
    return write_history_records(path, records);
  });
}

bool HistoryKeeper::is_resize_pending() const {
  return history_.resizes.persisted_count.load() < history_.resizes.get_count() &&
         get_last_error().empty();
}

std::optional<HistoryEntry> HistoryKeeper::find_request(const RequestId& request_id) const {
  if (request_id.get_text().empty()) return std::nullopt;
  for (std::uint64_t position = history_.resizes.get_first_position();
       const auto entry = history_.resizes.load_element(position); ++position) {
    if (entry->request_id.get_text() == request_id.get_text()) return entry;
  }
  return std::nullopt;
}

}  // namespace pagepool
