#include "storage/term_history.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/log.h"
#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {
namespace {

struct StoredTermHistory {
  TermHistory history;
  std::uint64_t has_raised_lock_epoch = 1;  // Only release 0.5.0 reads it.
};

Result<File> lock_terms_file(const std::string& path, int extra_flags = 0) {
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT | extra_flags));
  PAGEPOOL_TRY(wait_for_lock(file));
  return file;
}

Status create_terms_file(const std::string& path, const TermHistory& history) {
  PAGEPOOL_ASSIGN(const File file, lock_terms_file(get_staging_path(path), O_CREAT));
  PAGEPOOL_TRY(file.set_size(MirroredRecord::kSizeBytes));
  PAGEPOOL_TRY(
      MirroredRecord(file, RecordKind::kTermHistory).write_value(StoredTermHistory{history}));
  return commit_staged_file(path);
}

// Whether only starts in the group and log replacements have led to the manifest's `stored_epoch`.
// The history is ahead by 1 after an interrupted start, and by 2 after an interrupted replacement.
bool is_history_current(const TermHistory& history, const InstanceId& instance_id,
                        std::uint64_t stored_epoch) {
  return history.instance_id == instance_id && history.start_epoch >= stored_epoch &&
         history.start_epoch <= stored_epoch + 2;
}

}  // namespace

TermStart TermList::find_term(Lsn end_lsn) const {
  const auto start = std::find_if(terms.rbegin(), terms.rend(),
                                  [=](const TermStart& other) { return other.lsn < end_lsn; });
  return start == terms.rend() ? TermStart() : *start;
}

void TermList::append_term(const TermStart& start) {
  while (terms.back().term != 0 && terms.back().lsn >= start.lsn) {
    std::shift_right(terms.begin(), terms.end(), 1);
    terms.front() = {};
  }
  std::shift_left(terms.begin(), terms.end(), 1);
  terms.back() = start;
}

Status prepare_term_history(const DataPaths& paths, const InstanceRecord& instance) {
  Result<TermHistory> stored = load_term_history(paths);
  if (!stored && stored.error().code == ErrorCode::kNotFound)
    return create_terms_file(paths.get_terms_path(), {instance.instance_id, instance.start_epoch});
  PAGEPOOL_ASSIGN(TermHistory history, std::move(stored));
  if (!is_history_current(history, instance.instance_id, instance.start_epoch - 1)) {
    log_warning("'{}' was changed outside its group, so its pages are compared with the primary's",
                paths.data_directory);
    history = {.instance_id = instance.instance_id, .is_copying = history.is_copying};
  }
  history.start_epoch = instance.start_epoch;
  return persist_term_history(paths, history);
}

Status preserve_term_history(const DataPaths& paths, const InstanceRecord& instance,
                             std::uint64_t new_epoch, Lsn end_lsn) {
  Result<TermHistory> stored = load_term_history(paths);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return {};
  PAGEPOOL_ASSIGN(TermHistory history, std::move(stored));
  if (!is_history_current(history, instance.instance_id, instance.start_epoch)) return {};
  history.start_epoch = new_epoch;
  history.first_lsn = std::max(history.first_lsn, end_lsn);
  return persist_term_history(paths, history);
}

Result<TermHistory> load_term_history(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, lock_terms_file(paths.get_terms_path()));
  const MirroredRecord record(file, RecordKind::kTermHistory);
  bool needs_repair = false;
  PAGEPOOL_ASSIGN(const auto stored, record.read_value<StoredTermHistory>(&needs_repair));
  if (needs_repair) PAGEPOOL_TRY(record.write_value(stored));
  return stored.history;
}

Status persist_term_history(const DataPaths& paths, const TermHistory& history) {
  PAGEPOOL_ASSIGN(const File file, lock_terms_file(paths.get_terms_path()));
  return MirroredRecord(file, RecordKind::kTermHistory).write_value(StoredTermHistory{history});
}

Result<Lsn> read_copy_lsn(const DataPaths& paths) {
  Result<File> file = File::open_path(paths.get_terms_path(), O_RDONLY | O_DIRECT);
  if (!file && file.error().code == ErrorCode::kNotFound) return Lsn{0};
  if (!file) return Failure(file.error());
  PAGEPOOL_ASSIGN(const auto history,
                  MirroredRecord(*file, RecordKind::kTermHistory).read_value<TermHistory>());
  if (history.is_copying == 0) return history.first_lsn;
  return make_error(ErrorCode::kBusy,
                    "'{}' is an incomplete copy of its group's pages; use another member, or wait "
                    "until this one has caught up",
                    paths.data_directory);
}

}  // namespace pagepool
