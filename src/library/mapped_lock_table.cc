#include "library/mapped_lock_table.h"

#include <atomic>
#include <mutex>
#include <vector>

#include "locks/process_token.h"

namespace pagepool::library {
namespace {

struct LockTableList {
  std::mutex mutex;
  ProcessToken token{};
  std::vector<std::weak_ptr<MappedLockTable>> tables;
  // Mapping a table costs more than a short SQLite connection.
  std::shared_ptr<MappedLockTable> retained_table;
};

constinit std::atomic<bool> has_mapped_lock_table = false;

}  // namespace

Result<std::shared_ptr<MappedLockTable>> MappedLockTable::map_table(SegmentIdentity identity) {
  auto& list = get_process_local<LockTableList>();
  const std::lock_guard lock(list.mutex);
  std::erase_if(list.tables, [](const auto& entry) { return entry.expired(); });
  for (const auto& entry : list.tables) {
    if (auto table = entry.lock(); table && table->segment.get_identity() == identity)
      return list.retained_table = std::move(table);
  }
  if (list.token == ProcessToken()) {
    PAGEPOOL_ASSIGN(list.token, create_process_token());
  }
  PAGEPOOL_ASSIGN(LockSegment segment, LockSegment::attach(identity));
  auto table = std::make_shared<MappedLockTable>(std::move(segment), list.token);
  list.tables.push_back(table);
  has_mapped_lock_table = true;
  return list.retained_table = std::move(table);
}

bool MappedLockTable::has_mapped_any_table() { return has_mapped_lock_table; }

}  // namespace pagepool::library
