#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "sqlite/deferred_commits.h"
#include "sqlite/wal_locks.h"

namespace pagepool::sqlite {

// One connection's attachment to the memory that SQLite shares in WAL mode. It belongs to the
// connections and not to the server, so it outlasts a restart. It disappears with the last of them,
// and SQLite then rebuilds the index from its log.
class WalIndex {
 public:
  static constexpr std::uint64_t kEveryStartEpoch = 0;
  static constexpr std::uint64_t kNoStartEpoch = UINT64_MAX;

  // Throws SQLITE_BUSY, which SQLite answers by trying again, if another connection interferes.
  // `locks` outlives the object. A new index gets `lock_epoch`.
  WalIndex(ConnectionLocks& locks, std::uint64_t lock_epoch);
  WalIndex(const WalIndex&) = delete;
  WalIndex& operator=(const WalIndex&) = delete;
  ~WalIndex();

  // Returns a region of xShmMap, which is all zeros at first.
  [[nodiscard]] void* get_region(int region_index, int region_bytes);
  [[nodiscard]] WalLocks& get_locks() { return wal_locks_; }
  [[nodiscard]] DeferredCommitTable& get_deferred_commit_table() const;

  [[nodiscard]] bool has_frames() const;
  // Changes when a writer starts again at the WAL's first frame.
  [[nodiscard]] std::uint32_t get_salt() const;

  // Makes SQLite rebuild the index from the WAL. The caller holds the write lock.
  void invalidate_header();
  // The same for a WAL that has lost frames. The caller holds the checkpoint lock too.
  void reset_header();
  // The index describes the WAL only in this lock epoch. Change it after reset_header().
  [[nodiscard]] std::uint64_t get_lock_epoch() const;
  void set_lock_epoch(std::uint64_t lock_epoch);
  // It also needs a data directory that has reached the progress of both the write and the
  // checkpoint lock. Only the holder of that lock stores it.
  [[nodiscard]] pagepool_progress load_progress(int lock_index) const;
  void store_progress(int lock_index, const pagepool_progress& progress);
  // In any other start of the server, the WAL may have a write that the index lacks. Only the
  // holder of the write lock sets it.
  [[nodiscard]] std::uint64_t get_valid_start_epoch() const;
  void set_valid_start_epoch(std::uint64_t start_epoch);

  // Until unmask_header(), this connection has a private header, whose last frame is the last one
  // that its checkpoint has copied. Call it only between the copying and the next lock call.
  void mask_header();
  // Call it in the xShmBarrier of a commit. Until publish_header(), other connections keep the
  // previous header, and after unmask_header() this one has it too. If the write lock ends without
  // publish_header(), its next holder has the index rebuilt.
  void withhold_header();
  void publish_header();
  void unmask_header();

  // Replaces the regions returned so far with private zero pages, so that later stores reach no
  // other connection. Do not call get_region() afterwards.
  void isolate_regions();

  // True in a child of fork(), which holds none of the locks.
  [[nodiscard]] bool is_inherited() const { return !connection_locks_.is_open(); }

 private:
  [[nodiscard]] std::span<std::byte> get_regions() const;
  [[nodiscard]] std::span<std::atomic<std::uint32_t>> get_header_words() const;
  void copy_header_page();

  ConnectionLocks& connection_locks_;
  std::byte* memory_;
  WalLocks wal_locks_{connection_locks_};
  std::uint64_t used_region_bytes_ = 0;
  void* masked_page_ = nullptr;  // A second mapping of the shared header.
};

}  // namespace pagepool::sqlite
